# 1621: Candidates from device descriptions

## Problem

A home must write 16 candidates without knowing the city's load, and a run picks one candidate for all of its devices.

## Choice

Each candidate but the default is the response of all devices to one random price curve: a random multiple of the home's own load, plus three random waves. The optimum is such a response,
so the candidates sample the vertices that a run needs. Journal 1701 measures it, and an alternative that draws each device on its own. No constant has been tuned.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Resolution | Slots. "Charge now" would wait up to 15 minutes, and a last partial slot needs a power below the charger's minimum | Minutes. A charge exceeds its energy by less than a minute's: at most 0.17 kWh in 1,400 sessions |
| The random start delay | In the driver, where it costs energy at the window's end and differs from the counted plan | In the candidates, whose starts lie on a random grid of 10 minutes. The default plan starts exactly at its earliest time |
| A car's shape | The cheapest minutes at full power, which switches the charger often | One run at one power |
| Local cost | The delay. A revision would change the cost of an unchanged plan, and the home would wait | 0 for all |
| A heat pump's recovery | Across midnight. Two dates would then drive one device at once | Before midnight, so no pause is late in the evening |

The rejected options in the table were reasoned about, not built.
