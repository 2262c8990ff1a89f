# PQL-9: a name that `label_replace` had set was dropped again over a subquery

Status: fixed

**Found by** a tester of the latest fixes, who compared 49,246 random queries with Prometheus's engine.

**How it showed.** `sum by (__name__) (last_over_time((label_replace(a * 1, "__name__", "x", "", "") or ...)[2m:]))` added up series of different names, with 200.

**Cause.** Pail has a `label_replace` of its own, which can be stopped. It kept a sample's mark that its name is to be dropped, which Prometheus clears when the name is set.

**Fix.** A match that sets the name clears the mark.

**Test.** metrics `TestANameThatLabelReplaceHasSetIsKept`, seen to fail without the fix. The tester's script passed afterwards.

**Cost.** None.
