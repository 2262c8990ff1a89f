// Package oracle judges the package rules from outside: by what it commits, puts in the bucket and sends to Alertmanager.
// It has only tests.
//
// A seed gives a world: a rule file, its edits, rows of which some come late, and faults. The world is played twice on
// a test's own clock, once as it is and once calm, with one node, no fault and every row on time. The two must agree in
// their episodes, pages and samples, and the calm run must agree with a model that shares no code with the engine.
//
// An edit can break both runs alike. So other worlds, with namesakes, deletions, pairs and outages, are played once,
// and their pages are held against the episodes that a plain reference derives from the complete rows (reference_test.go).
//
// Each page that is due must be sent, or its time must be in a built-in alert (blind_test.go). That alert may fire only
// for a long fault or a hidden status, and a calm run may have no page that is false, repeated or marked.
//
//	go test ./internal/rules/oracle -run Reference -seeds 2000
//	go test ./internal/rules/oracle -run Seeds -seeds 5000
//	go test ./internal/rules/oracle -run Seeds -from 17 -seeds 1 -shrink -steps
package oracle
