# 2268: `charge_now` started nothing, or was refused (M9, M10)

Model testers got 200 and no start when tomorrow's submitted plans charged that night, since that energy was subtracted from the immediate charge. On a Saturday they got 400, since the energy was only sought until tomorrow.
Nothing is subtracted now, and the energy is that of the week's next session. Tests: `DeviceRevisionsTest.chargeNowStartsAlthoughTomorrowsPlansChargeThatNight`, `EventRulesTest`.
