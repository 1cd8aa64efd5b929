# 0345: How a household first signs in

**Problem.** The page needed an `api_token` from `host.json`, a file that a member without technical skills never opens. The one
token that they had, from the operator, was refused, and enrollment did not mention the page.

The obvious fix conflicts with the fifth promise: the operator issued that token and keeps it in `tokens.csv`, and the page shows raw plans.

| option | verdict |
| --- | --- |
| Accept the enrollment token as a bearer token | The operator would hold a permanent credential for every home's plans |
| `join` prints a link with the API token | No exposure, but it fails the member whose installer ran `join`, and puts a secret into installers' logs |
| **Exchange it once, for 30 days, from a private address** | Chosen. The operator must be inside the home's network, and be first; the household's own sign-in then fails with "already signed in once" |
| A second code in the letter | The operator knows that one too |

The remaining exposure is real: a cooperative's installer on the home's Wi-Fi, or a proxy that hides the client's address. That installer
can also read `host.json`. Deleting `sign-in.json` removes it, and `enroll link` needs no letter.

The check accepts any private address, not only the host's own subnets, because a container's subnet is not the phone's.

## The opt-out

One toggling button turned a double tap into an undo, and disabling it during the request dropped the focus. Ignoring taps for some
milliseconds would be a tuned constant. Two buttons side by side make each tap idempotent, and a change of the layout above them cannot
move one under the finger that tapped the other.

Whether an opt-out is counted came from the receipt, which a reload lost. It now follows from the instruction's `source`.

The first version said "Your plan stayed the same" after an amendment and a later opt-out. A screenshot showed it: both curves were
derived from the restricted plans. The page now omits that sentence unless the run counts the current plans.
