package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Backup is one run of pail backup, or a salvage of the store itself.
type Backup struct {
	Began, Done int64
	OK, Salvage bool
	Restored    bool   // nodes have served it
	Text        string `json:",omitempty"`
}

// restored is the number of the backup that the nodes serve, from 1, or 0 while they serve the store itself.
var restored atomic.Int32

// elsewhere is a prefix at a second stand-in.
func elsewhere(prefix string) string {
	return "s3://pail/" + prefix + "?endpoint=http://" + address(len(addresses)-2)
}

// backUp reads the store through some address, and is killed if it takes longer than its patience.
func backUp(through string, patience time.Duration, flags ...string) *Backup {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	b := &Backup{Began: now()}
	text, err := command(ctx, "pail", append([]string{"backup", "--bucket", bucket(through), "--to", elsewhere("backups")}, flags...)...).CombinedOutput()
	b.Done, b.OK, b.Text = now(), err == nil, fmt.Sprintf("%v: %.600s", err, text)
	locked(func() { history.Backups = append(history.Backups, b) })
	count(fmt.Sprintf("backups that were whole: %v; killed: %v", b.OK, ctx.Err() != nil))
	time.Sleep(3 * time.Second) // so that --at can tell it from the next
	return b
}

// keepBackingUp has backups share a node's link to the bucket, and so its faults, and kills some. It ends with the faults.
func keepBackingUp(ctx context.Context) {
	for d := newDice(70); sleep(ctx, d.between(0, 15*time.Second)); {
		backUp(pick(d, address(0), pick(d, members()...).bucketAddr()), pick(d, time.Minute, time.Minute, d.between(0, 4*time.Second)))
	}
}

// auditBackups restores some backups from the time of the faults. Then it makes a last one, which drops all the others but one,
// and restores that. It also salvages the store. The nodes must be down.
func auditBackups() {
	d := newDice(71)
	whole := slices.DeleteFunc(slices.Clone(history.Backups), func(b *Backup) bool { return !b.OK })
	hold("evidence", len(whole) > 0, "no backup was whole while the faults lasted")
	for _, k := range d.Perm(len(whole))[:min(len(whole), *backups)] {
		at := whole[k].Done + 1500
		if lying("future") {
			at = now()
		}
		restore(d, whole[k], "--from", elsewhere("backups"), "--at", rfc3339(byWall(at)))
	}
	last := backUp(address(0), 5*time.Minute, "--keep-last", "2", "--verify")
	hold("P367", last.OK, "a backup of a store at rest failed: %s", last.Text)
	if lying("past") && len(whole) > 0 {
		last = &Backup{Began: now(), Done: now(), OK: true}
		history.Backups = append(history.Backups, last)
		restore(d, last, "--from", elsewhere("backups"), "--at", rfc3339(byWall(history.Backups[len(history.Backups)-2].Began)))
	} else {
		restore(d, last, "--from", elsewhere("backups"))
	}
	salvage := &Backup{Began: now(), Done: now(), OK: true, Salvage: true}
	history.Backups = append(history.Backups, salvage)
	restore(d, salvage, "--salvage", "--from", bucket(address(0)))
}

// restore makes a store, has the nodes serve it, and reads every book from it. Some writes are sent again first.
func restore(d dice, b *Backup, flags ...string) {
	number := slices.Index(history.Backups, b) + 1
	say("restoring backup %d, of %.1fs to %.1fs: %v", number, float64(b.Began-history.Began)/1000, float64(b.Done-history.Began)/1000, flags)
	into := elsewhere(fmt.Sprint("restored", number))
	run := func(patience time.Duration, args ...string) (string, error) {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		text, err := command(ctx, "pail", append(args, "--bucket", into)...).CombinedOutput()
		return string(text), err
	}
	flags = append([]string{"restore", "--keep-credentials"}, flags...)
	text, err := run(pick(d, 5*time.Minute, d.between(0, 2*time.Second)), flags...)
	if err != nil && strings.Contains(err.Error(), "killed") {
		count("restores that were killed and run again")
		if text, err = run(5*time.Minute, flags...); err != nil && strings.Contains(text, "not empty") {
			count("restores that were killed once they had finished") // fsck and the reads show whether it had
			text, err = "", nil
		}
	}
	if hold("P368", err == nil && !strings.Contains(text, "LOSES"), "pail %v: %v: %.600s", flags, err, text); err != nil {
		return
	}
	text, err = run(5*time.Minute, "fsck")
	hold("P368", err == nil, "pail fsck of backup %d: %v: %.600s", number, err, text)

	b.Restored = true
	restored.Store(int32(number))
	for _, n := range members() {
		n.start()
	}
	oldToken := lastToken
	defer func() {
		for _, n := range members() {
			n.kill()
		}
		restored.Store(0)
	}()
	var wg sync.WaitGroup
	turns, deadline := make(chan int, 16), time.Now().Add(4*time.Minute)
	for _, book := range history.Books {
		d := d.fork()
		turns <- 0
		wg.Go(func() {
			defer func() { <-turns }()
			for !read(d, book, anyNode(d), "strong", nil, kindsOf(book)[0], false, 30*time.Second) && time.Now().Before(deadline) {
				time.Sleep(time.Second)
			}
			if i := d.IntN(pages); len(book.Writes[i]) > 0 && (!book.Unstamped || book.Keys != "") && book.Tenant != "bulk" {
				if w := book.Writes[i][0]; w.Acked != 0 && w.Acked < b.Began {
					path, kind, coding, body := encode(d, book, i)
					e, _, _ := call(anyNode(d), 20*time.Second, "POST", path, body, "Content-Type", kind, "Content-Encoding", coding, "X-Scope-OrgID", book.Tenant, "Idempotency-Key", w.Key)
					count(fmt.Sprint("writes sent again to a restored store, with status ", e.Status))
				}
			}
			read(d, book, anyNode(d), "strong", nil, "", false, 30*time.Second)
		})
	}
	wg.Wait()
	e, _, _ := call(anyNode(d), 20*time.Second, "GET", "/api/v1/labels", nil, "X-Commit-Token", oldToken)
	hold("P194", e.Status == 400, "the store from backup %d answered an old token with %+v", number, e)
	if b.Began > history.End { // every change of a finished ledger is in it
		auditProbes(ledgerAudits)
		auditEvents()
	}
}

// auditEvents wants an event for each deletion that was acknowledged.
func auditEvents() {
	var made, found int
	for _, signal := range signals {
		locked(func() { made += history.Counts["acknowledged deletions of "+signal] })
	}
	if made == 0 || *older != "" {
		return
	}
	var page struct{ Events []struct{ Action string } }
	for d, try := newDice(72), 0; try < 30 && page.Events == nil; try++ {
		_, _, body := call(anyNode(d), patient, "GET", "/api/v1/audit/changes?limit=1000&start="+rfc3339(history.Began-60_000), nil, "X-Scope-OrgID", eraseTenant)
		_ = json.Unmarshal(body, &page)
	}
	for _, event := range page.Events {
		if strings.HasPrefix(event.Action, "POST ") && strings.Contains(event.Action, "delet") && !strings.Contains(event.Action, "preview") {
			found++
		}
	}
	hold("P380", found >= made && !lying("unaudited") || len(page.Events) == 1000, "%d deletions were acknowledged, and backup %d has events of %d", made, restored.Load(), found)
}

// backups wants each restored store to have, whole and once, every write that was acknowledged before its backup began, and none from after its end.
func (c *checker) backups() {
	answered := map[[2]int]bool{}
	for _, r := range c.Reads {
		if r.Backup == 0 {
			continue
		}
		b, backup := c.Books[r.Book], c.Backups[r.Backup-1]
		tell := fmt.Sprintf("read %s of book %d from backup %d (%s to %s, salvage: %v), %s", r.Kind, b.N, r.Backup, c.clock(backup.Began), c.clock(backup.Done), backup.Salvage, c.tell(r.Exchange))
		c.hold("P368", r.Wrong == "" && (r.Status == 0 || r.Status == 200 || r.refused() || r.Status == 422 && b.Tenant == "bulk"), func() string { return tell + " " + r.Wrong })
		if r.Status != 200 {
			continue
		}
		answered[[2]int{r.Backup, r.Book}] = true
		c.counts["reads of restored stores"]++
		for i, copies := range b.Writes {
			about := func() string {
				return fmt.Sprintf("%s saw %d rows, where one copy has %d, of\n    %s%s", tell, r.Seen[i], r.Whole, c.tellWrite(b, i), c.tellFaults(backup.Began, backup.Done))
			}
			may, owed := 0, 0
			for _, w := range copies {
				if w.Sent != 0 && w.Sent <= backup.Done {
					may++
				}
				if w.Acked != 0 && w.Acked < backup.Began {
					owed++
				}
			}
			if r.Set {
				may, owed = min(may, 1), min(owed, 1)
			}
			if r.Hidden>>i&1 == 1 {
				c.hold("P374", r.Seen[i] == 0, about)
			} else if r.Asked>>i&1 == 0 {
				c.hold("P43", r.Seen[i] == 0, about)
			} else if c.hold("P369", r.Seen[i] <= may*r.Whole, about); r.Unknown>>i&1 == 0 && !b.brief() {
				c.hold("P367", r.Seen[i] >= owed*r.Whole && r.Seen[i]%r.Whole == 0, about)
			}
		}
	}
	for k, backup := range c.Backups {
		for _, b := range c.Books {
			if backup.Restored {
				c.hold("P368", answered[[2]int{k + 1, b.N}], func() string {
					return fmt.Sprintf("the store from backup %d did not answer for book %d within 4 minutes", k+1, b.N)
				})
			}
		}
	}
}
