# TES-6: a test failed once, and nobody knows why

Status: unexplained

One end-to-end test failed once on a crowded machine. Neither its name nor its output was kept, so there is no test to mark.
