# audit-1: a series limit that was removed and set again refused established series

Status: fixed

**Found by** a model that tested limits. 872a33df has it too.

**How it showed.** A tenant at its limit of 10 had that removed, began a new job, and got the same limit again within a minute. Every later sample of that job got 400.

**Cause.** The keeper listed the stored series again only under another limit. It hears nothing while there is none.

**Fix.** The policy notes the version since which each tenant has had a series limit, and each write tells the keeper. If a command of 872a33df has dropped the note, every change of the policy counts.

**Test.** lab/sim: `TestALimitThatIsRemovedAndSetAgainRefusesNoSeriesThatBeganMeanwhile`.

**Cost.** One more field in the policy and in the call to the keeper. 872a33df ignores both.
