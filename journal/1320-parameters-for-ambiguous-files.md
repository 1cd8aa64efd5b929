# 1320: A parameter in place of each guess about a file

**Problem.** Each fix of a misread file had added a header pattern or a statistic of the values. Model testers still found circuits read as
alternative plans, a register read as energy per step, 250 A stored as 250 kW, a file of 3 April applied to 4 March, and step ends read as
starts. Valid files have the same cells, so no further pattern can decide these, and the user could not correct a wrong guess.

| option | verdict |
| --- | --- |
| More patterns | Rejected: a list of what to refuse fails silently for each word that it lacks |
| Always require every parameter | Rejected: an ISO-dated file with one column in kW leaves nothing open |
| **Read what has one reading; otherwise refuse, and name the parameter** | Chosen. A word that a list lacks now causes a refusal |

| deleted guess | replacement |
| --- | --- |
| 269 lines that compared the columns' sums, peaks, base loads and names | Several columns need a `cost` row or `columns=plans`. So does energy that falls at most once, apart from zeros |
| The date order with the shorter span, or the one that has the requested date | `date_order`, if both orders are valid and differ |
| Any header without a known word for "end" holds starts | Only known words hold starts; otherwise `timestamps` |
| Phrases in which "export" describes the file; a title's date means nothing | The title counts, unless `title=ignore`. Only `Exported: <date>` is skipped: refusing it failed an ordinary export |
| Five patterns for the labels of a limit's rows | Any column that varies needs a row filter or `--all-rows` |

**Cost.** Of the corpus's valid files, 23 that were read without a parameter now need one, and slash dates need one on the first 12 days of a
month. With a `cost` row, a register is now taken at the user's word.

**What stays undetectable.** A daily net counter that falls whenever the home exports looks like energy per step. A header without any unit
takes the requested one.
