# 2162: A forecast counted its devices twice

**Found by** a model tester. An EMHASS result as a forecast gave a home a second car that no run could move.

**Cause.** The route took the plan's power and discarded its setpoints. It also ignored the parameters of plans.

**Fix.** The forecast is the power less the setpoints' loads, and those parameters are refused.

**Test.** `PlannerFilesTest.aForecastOmitsTheLoadsThatItsSetpointsControl`.
