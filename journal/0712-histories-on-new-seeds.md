# 0712: A home's histories on new seeds

`HomeScheduleTest` now models the version in force and varies forecasts and plan lengths. Seeds below 200 found the bugs of entries 0708 and 0709.
Of 450 histories with the seeds 5000-5149, nine fail. None was traced, so some may be errors of the model.

| histories | seed | failure |
| --- | --- | --- |
| new forecasts | 5061 | A device runs twice after reserved plans and a missed run. Expected to fail |
| faults | 5093 | An elapsed slot changes after a lost run and a replaced disk. Expected to fail |
| faults; new forecasts | 5049, 5061, 5096; 5093, 5095 | The host and the model follow different versions beside reserved plans |
| faults | 5084 | The stored plans lack a carry-over that the instruction has |
| new forecasts | 5069 | A revision is refused for 0.33 kWh in the elapsed slots |

Reserved plans are never aligned with the slots that become fixed after their submission, and their adoption is derived again on each read. Storing it once may remove that kind.
