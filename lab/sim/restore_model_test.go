package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pail/internal/backup"
	"pail/internal/base/keys"
	"pail/internal/base/round"
	"pail/internal/compact"
	"pail/internal/inspect"
	"pail/internal/repair"
	"pail/internal/signal"
	"pail/internal/store/block"
	"pail/internal/store/bucket"
	"pail/internal/store/catalog"
	"pail/internal/store/commit"
	"pail/internal/store/segment"
	"pail/lab/check"
	"pail/lab/faults"
)

var restoreSeeds = flag.Uint64("restores", 8, "how many histories of copies and restores to try")

var ledgerTenants = []string{"default", "other"}

// owned is a row of some tenant.
type owned struct {
	tenant string
	plainRow
}

// order is a deletion of the default tenant's rows: all of them, or those of one signal and choice.
type order struct {
	kind   signal.Kind
	choice int
}

func (d order) covers(r owned) bool {
	return r.tenant == "default" && (d.kind == signal.WholeTenant || d.kind == r.kind && d.choice == r.choice)
}

func (d order) selector() string {
	return []string{fmt.Sprint("m", d.choice), fmt.Sprintf(`{kind="tailed"} |= "=w%d"`, d.choice), plainRow{choice: d.choice}.traceID(), ""}[d.kind]
}

// ledger says which rows a store must have once, and which it may. It must have no others. Likewise for the deletions that stand.
type ledger struct {
	rows     map[int]bool // by number, and true for those that it must have
	standing map[order]bool
}

func (l ledger) clone() ledger { return ledger{maps.Clone(l.rows), maps.Clone(l.standing)} }

// either returns what may be there if it is in a or in b, and must be if both say so.
func either[K comparable](a, b map[K]bool) map[K]bool {
	joined := map[K]bool{}
	for _, m := range []map[K]bool{a, b} {
		for k := range m {
			joined[k] = a[k] && b[k]
		}
	}
	return joined
}

// operator does at random what operators do to a store, and keeps its ledger.
type operator struct {
	*stage
	ledger
	chance  *rand.Rand
	hosts   [2]*Host
	written []owned
	ordered []order
	token   string // of the last write
	// admitted has the steps of the salvages since the last check.
	admitted []repair.Step
}

func TestBackupsAndRestoresLoseNothing(t *testing.T) {
	operate(t, (*operator).backUpAndRestore)
}

func TestSalvagesLoseOnlyWhatTheySay(t *testing.T) {
	operate(t, (*operator).rollBackAndSalvage)
}

// operate plays, for each seed, two histories that each end in a new store.
func operate(t *testing.T, history func(*operator) harm) {
	for i := range *restoreSeeds {
		seed := *firstSeed - 1 + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			playDamaged(t, func(s *stage) {
				s.ExpectDamage()
				o := &operator{stage: s, ledger: ledger{map[int]bool{}, map[order]bool{}}, chance: rand.New(rand.NewPCG(seed, 1))}
				o.restart(0)
				o.restart(1)
				for range 2 {
					harmed := history(o)
					o.restart(0)
					o.restart(1)
					o.refusesOldToken()
					o.check(harmed)
					o.push()
					time.Sleep(time.Minute)
					o.check(harm{})
					require.NoError(t, s.Fsck())
				}
			})
		})
	}
}

func (o *operator) refusesOldToken() {
	if o.token == "" {
		return
	}
	e, _, _ := o.insist(o.anyHost(), "default", http.MethodGet, check.Request{Path: withParams("/api/v1/query", "query=m0", "commit_token="+o.token)})
	require.Equal(o.t, http.StatusBadRequest, e.Status, e.Text)
}

// backUpAndRestore makes some backups while the store goes on, and restores one of those that are kept.
func (o *operator) backUpAndRestore() harm {
	backups := bucket.NewMemory()
	ledgers := map[backup.Point]ledger{}
	var kept []backup.Point
	for range 1 + o.chance.IntN(3) {
		o.doSome(o.push, o.push, o.push, o.wait, o.restartOne, o.delete, o.delete, o.liftOne)
		result, then := o.backUpMeanwhile(backups)
		ledgers[result.Backup], kept = then, result.Kept
	}
	o.doSome(o.push, o.wait, o.restartOne, o.delete, o.liftOne, o.liftOne)
	if o.chance.IntN(3) == 0 {
		o.blunder()
	}
	kept = slices.DeleteFunc(kept, func(p backup.Point) bool { return ledgers[p].rows == nil }) // those of killed runs
	point := kept[o.chance.IntN(len(kept))]
	o.ledger = ledgers[point]
	o.restoreAt(backups, point)
	return harm{}
}

// unlucky returns a command that is killed at some request, or paused for long enough that compaction overtakes it.
func (o *operator) unlucky(killed bool) *command {
	c := o.newCommand(o.chance.Uint64())
	pause := time.Duration(o.chance.IntN(150)) * time.Second
	c.mishap, c.mishapAt = func() { time.Sleep(pause) }, 1+o.chance.Int64N(70)
	if killed {
		c.mishap = c.kill
	}
	return c
}

// backUpMeanwhile returns a backup, and what that must and may have. Another run beside it may be killed.
func (o *operator) backUpMeanwhile(to bucket.Bucket) (result *backup.Result, then ledger) {
	opt := backup.Options{KeepLast: o.chance.IntN(4), Verify: o.chance.IntN(4) == 0}
	then = o.clone()
	var running round.Group
	if o.chance.IntN(2) == 0 {
		rival := o.unlucky(true)
		running.Go(func() error {
			_, err := rival.backUp(o.Store, to, backup.Options{})
			if rival.requests.Load() >= rival.mishapAt {
				return nil
			}
			return err
		})
	}
	c := o.unlucky(false)
	o.t.Log("back up")
	running.Go(func() (err error) {
		result, err = c.backUp(o.Store, to, opt)
		return err
	})
	for deeds := []func(){o.push, o.push, o.push, o.wait, o.restartOne, o.delete, o.liftOne}; c.ctx.Err() == nil; {
		deeds[o.chance.IntN(len(deeds))]()
		then = ledger{either(then.rows, o.rows), either(then.standing, o.standing)}
	}
	require.NoError(o.t, running.Wait())
	o.t.Log("made", result.Backup, result.Notes)
	require.Empty(o.t, result.Notes)
	return result, then
}

// restoreAt makes a new store, in a new bucket or in the emptied old one. Frozen nodes of the old store wake afterwards.
func (o *operator) restoreAt(backups bucket.Bucket, point backup.Point) {
	sleeper := o.hosts[0]
	o.hosts[1].Kill()
	paused := sleeper.Pause()
	o.hosts = [2]*Host{}
	time.Sleep(10 * time.Second) // for the requests that have stalled
	inPlace := o.chance.IntN(2) == 0
	if inPlace {
		o.erase(o.Keys("")...)
		o.refusesOldHome(backups, point)
	} else {
		o.Store = bucket.NewMemory()
	}
	o.t.Log("restore", point, "in the old bucket:", inPlace)
	restore := func(c *command) error {
		c.oldNodesEnded = inPlace // which is untrue of the sleeper
		_, err := c.restore(backups, o.Store, point.Time)
		return err
	}
	if err := restore(o.unlucky(true)); err != nil {
		time.Sleep(10 * time.Second)
		if err = restore(o.newCommand(o.chance.Uint64())); err != nil {
			require.ErrorContains(o.t, err, "it holds a store") // its last put had landed
		}
	}
	require.NoError(o.t, o.Fsck())
	paused.Lift()
	time.Sleep(30 * time.Second)
	if inPlace {
		require.ErrorIs(o.t, sleeper.Node().Ousted(), catalog.ErrReplaced)
	}
	sleeper.Kill()
	if inPlace { // a block that it was uploading may have landed in the new store
		for _, step := range o.repair().Steps {
			require.Equal(o.t, "register the lane again", step.Action)
		}
	}
}

// refusesOldHome requires that neither a restore nor a salvage takes the emptied bucket unasked, or writes to it.
func (o *operator) refusesOldHome(backups bucket.Bucket, point backup.Point) {
	_, err := o.newCommand(1).restore(backups, o.Store, point.Time)
	require.ErrorIs(o.t, err, backup.ErrOldHome)
	_, err = o.newCommand(1).salvage(backups, o.Store)
	require.ErrorIs(o.t, err, backup.ErrOldHome)
	require.Empty(o.t, o.Keys(""))
}

// harm is what is not Pail's to prevent, and may have cost rows.
type harm struct {
	// torn means that the bucket was replaced by a copy of a live one.
	torn bool
	// struck has the restored objects that were taken by deletions which a sweeper had asked for before the restore.
	struck objects
}

// explains reports whether a row may be lost, given what the salvage has said. Only after a torn copy may it fail to name it.
func (h harm) explains(r owned, admitted []repair.Step) bool {
	names := func(l repair.Loss) bool {
		inTime := l.Oldest.IsZero() || !r.at.Before(l.Oldest) && r.at.Before(l.Newest.Add(time.Millisecond))
		return inTime && (l.Signal == "" || l.Signal == r.kind.String()) && (l.OtherTenants || slices.Contains(l.Tenants, r.tenant))
	}
	owned := func(s repair.Step) bool { return h.torn && s.UnknownLosses || slices.ContainsFunc(s.Losses, names) }
	return (h.torn || h.struckRow(r)) && slices.ContainsFunc(admitted, owned)
}

// struckRow reports whether a struck segment has a row's tenant, or a struck block its tenant, signal and time.
func (h harm) struckRow(r owned) bool {
	alone := bucket.NewClient(bucket.NewMemory(), bucket.ClientOptions{NoHedging: true})
	defer alone.Close()
	for key, object := range h.struck {
		if strings.HasPrefix(key, segment.Folder) && slices.Contains(segment.Tenants(object), r.tenant) {
			return true
		}
		lane, n, isBlock := commit.ParseKey(block.Folder, key)
		if _, err := alone.Put(context.Background(), key, object, bucket.Condition{}); err != nil || !isBlock {
			continue
		}
		m, err := block.Describe(context.Background(), alone, block.ID{Lane: uint64(lane), N: n}, int64(len(object)))
		if err == nil && m.Kind == r.kind && m.MayHold(signal.TenantOf(r.tenant), keys.All, r.at.UnixMilli(), r.at.UnixMilli()) {
			return true
		}
	}
	return false
}

// rollBackAndSalvage copies the bucket as another tool would, puts that back later, and salvages the outcome.
func (o *operator) rollBackAndSalvage() harm {
	o.doSome(o.push, o.push, o.push, o.wait, o.restartOne, o.delete, o.delete, o.liftOne)
	then, written, ordered := o.clone(), len(o.written), len(o.ordered)
	copied, atOnce := o.copyBucket(func() { then = ledger{either(then.rows, o.rows), either(then.standing, o.standing)} })
	o.doSome(o.push, o.wait, o.restartOne, o.delete, o.liftOne, o.liftOne)
	over := o.chance.IntN(3) == 0
	if over {
		o.push()
	} else if o.chance.IntN(3) == 0 {
		o.blunder()
	}

	now := o.ledger
	o.ledger = ledger{then.rows, either(then.standing, now.standing)}
	for _, d := range o.ordered[ordered:] { // it may have been lifted, and made again
		if _, may := o.standing[d]; may {
			o.standing[d] = false
		}
	}
	for _, r := range o.written[written:] { // a node or the copy may have kept it
		if !o.hides(r, true) {
			o.rows[r.number] = false
		}
	}
	if over {
		o.rows = either(o.rows, nil)
		maps.Copy(o.rows, now.rows)
	}
	return harm{torn: !atOnce && !over, struck: o.rollBack(copied, over)}
}

// hides reports whether a deletion covers a row that stands surely, or else perhaps.
func (o *operator) hides(r owned, surely bool) bool {
	for d, must := range o.standing {
		if d.covers(r) && (must || !surely) {
			return true
		}
	}
	return false
}

func (o *operator) doSome(deeds ...func()) {
	for range 1 + o.chance.IntN(5) {
		deeds[o.chance.IntN(len(deeds))]()
	}
}

func (o *operator) anyHost() *Host { return o.hosts[o.chance.IntN(len(o.hosts))] }

func (o *operator) wait() { time.Sleep(time.Duration(o.chance.IntN(70)) * time.Second) }

func (o *operator) restartOne() { o.restart(o.chance.IntN(len(o.hosts))) }

func (o *operator) restart(i int) {
	o.t.Log("start node", i)
	if o.hosts[i] != nil {
		o.hosts[i].Kill()
	}
	usual := unaware(both)
	usual.Sweep = compact.DefaultSweepTimes
	usual.CompactInterval = 10 * time.Second
	h := o.start(usual)
	o.hosts[i] = h
	go func() { // as its process would exit
		for h.Node().Ousted() == nil && round.Sleep(h.life, 100*time.Millisecond) {
		}
		h.die()
	}()
}

func (o *operator) push() { o.pushTo(o.anyHost) }

func (o *operator) pushTo(host func() *Host) {
	for range 1 + o.chance.IntN(8) {
		ahead := []time.Duration{0, 0, 5 * time.Minute}[o.chance.IntN(3)]
		row := plainRow{kind: signal.Kind(o.chance.IntN(3)), choice: o.chance.IntN(3), number: len(o.written) + 1, at: time.Now().Add(ahead)}
		r := owned{ledgerTenants[o.chance.IntN(4)/3], row}
		o.written = append(o.written, r)
		o.t.Log("push", r.number, r.tenant, r.kind, r.choice)
		sent, header, _ := o.insist(host(), r.tenant, http.MethodPost, plainWrite([]plainRow{row}))
		_, closed := o.standing[order{kind: signal.WholeTenant}]
		require.True(o.t, sent.OK() || closed && r.tenant == "default", sent.Text)
		o.token = cmp.Or(header.Get("X-Commit-Token"), o.token)
		if sent.OK() && !o.hides(r, true) {
			o.rows[r.number] = !o.hides(r, false)
		}
	}
}

func (o *operator) delete() {
	d := order{signal.Kind(o.chance.IntN(4)), o.chance.IntN(3)}
	params := []string{"signal=" + d.kind.String(), "match[]=" + d.selector(), "end=4e9"}
	switch d.kind {
	case signal.Traces:
		params = params[:2]
	case signal.WholeTenant:
		params, d.choice = []string{"signal=whole-tenant"}, 0
	}
	o.t.Log("delete", d)
	o.must(o.anyHost(), "default", http.MethodPost, deletionsPath, params...)
	o.standing[d] = true
	o.ordered = append(o.ordered, d)
	maps.DeleteFunc(o.rows, func(number int, _ bool) bool { return d.covers(o.written[number-1]) })
}

// listed returns the IDs of the deletions that stand.
func (o *operator) listed() map[order]uint64 {
	var reply struct {
		Deletions []struct {
			ID        uint64
			Selectors []string
		}
	}
	require.NoError(o.t, json.Unmarshal(o.must(o.anyHost(), "default", http.MethodGet, deletionsPath), &reply))
	known := map[string]order{}
	for _, d := range o.ordered {
		known[d.selector()] = d
	}
	ids := map[order]uint64{}
	for _, d := range reply.Deletions {
		require.Contains(o.t, known, strings.Join(d.Selectors, ""))
		ids[known[strings.Join(d.Selectors, "")]] = d.ID
	}
	return ids
}

// liftOne lifts the oldest deletion that can be.
func (o *operator) liftOne() {
	i := slices.IndexFunc(o.ordered, func(d order) bool { return o.standing[d] })
	if i < 0 {
		return
	}
	o.t.Log("lift", o.ordered[i])
	id := o.listed()[o.ordered[i]]
	time.Sleep(time.Minute)
	var storedBy int64
	o.until("the deletion is lifted", func() bool {
		time.Sleep(3 * time.Second)
		return o.lift(o.anyHost(), id, &storedBy)
	})
	delete(o.standing, o.ordered[i])
}

// blunder sets too short a retention, and may put it right.
func (o *operator) blunder() {
	client := bucket.NewClient(faults.Wrap(o.Store, o.Model), bucket.ClientOptions{})
	defer client.Close()
	for _, keep := range []time.Duration{time.Second, 0}[:1+o.chance.IntN(2)] {
		o.t.Log("keep for", keep)
		_, err := inspect.SetRetention(o.life, client, "default", keep, o.chance.Uint64)
		require.NoError(o.t, err)
		o.wait()
	}
}

// copyBucket copies at one instant, or else folder by folder in any order while the store goes on.
func (o *operator) copyBucket(beforeEach func()) (copied objects, atOnce bool) {
	if o.chance.IntN(2) == 0 {
		o.t.Log("take a snapshot")
		return o.backUp(""), true
	}
	copied = objects{}
	prefixes := []string{"blocks/", "catalog/", "commits/", "deletions", "lanes", "lifts/", "retention", "segments/", "store", "witness"}
	for _, i := range o.chance.Perm(len(prefixes)) {
		o.t.Log("copy", prefixes[i])
		beforeEach()
		maps.Copy(copied, o.backUp(prefixes[i]))
		if o.chance.IntN(3) == 0 {
			o.doSome(o.push, o.wait, o.restartOne, o.delete, o.liftOne)
		}
	}
	return copied, false
}

// rollBack puts a copy in the bucket's place, or over it, under nodes that run, are stopped or are frozen. It then salvages.
// It returns the restored objects that were lost to a sweeper's deletion which was on its way.
func (o *operator) rollBack(backup objects, over bool) (struck objects) {
	var stopped []int
	var frozen []func()
	var lands [len(o.hosts)]atomic.Int64 // until when a deletion may have been asked for before the restore
	for i, h := range o.hosts {
		onItsWay := func() { lands[i].Store(time.Now().Add(time.Second).UnixNano()) }
		onItsWay()
		switch o.chance.IntN(4) {
		case 0:
			h.Kill()
			stopped = append(stopped, i)
		case 1:
			paused := h.Pause()
			frozen = append(frozen, func() { onItsWay(); paused.Lift() })
		}
	}
	hosts := o.hosts
	var mu sync.Mutex
	struck = objects{}
	o.Deleting.Store(new(func(by string, keys []string) {
		mu.Lock()
		defer mu.Unlock()
		i := slices.IndexFunc(hosts[:], func(h *Host) bool { return h.Name == by })
		for _, key := range keys {
			if i >= 0 && time.Now().UnixNano() < lands[i].Load() && backup[key] != nil {
				struck[key] = backup[key]
			}
		}
	}))
	o.t.Log("restore, with nodes", stopped, "stopped and", len(frozen), "frozen; over the bucket:", over)
	if over {
		o.putBack(backup)
	} else {
		o.reset(backup)
	}
	if o.chance.IntN(2) == 0 {
		o.wait()
	}
	for _, wake := range frozen {
		o.wait()
		o.t.Log("wake a node")
		wake()
		o.wait()
	}
	o.admitted = o.salvage().Steps
	o.hosts = [2]*Host{}
	o.Deleting.Store(nil)
	mu.Lock()
	defer mu.Unlock()
	return maps.Clone(struck)
}

// numbersAt returns those of the rows that a node shows to strong reads.
func (o *operator) numbersAt(h *Host) (numbers []int) {
	from, to := time.Now().Add(-12*time.Hour), time.Now().Add(time.Hour)
	for _, tenant := range ledgerTenants {
		read := func(pattern string, base int, path string, params ...string) {
			e, _, body := o.Client.Do(o.life, h.Door(), http.MethodGet, check.Request{
				Path: withParams(path, params...), Header: http.Header{"X-Read-Consistency": {"strong"}, "X-Scope-Orgid": {tenant}},
			})
			require.True(o.t, e.OK(), "a read gets %d %s", e.Status, e.Text)
			for _, found := range regexp.MustCompile(pattern).FindAllSubmatch(body, -1) {
				number, err := strconv.ParseInt(string(found[1]), base, 0)
				require.NoError(o.t, err)
				require.Equal(o.t, tenant, o.written[number-1].tenant)
				numbers = append(numbers, int(number))
			}
		}
		read(`,"(\d+)"\]`, 10, "/api/v1/query", `query={job="s0"}[13h]`, fmt.Sprint("time=", to.Unix()))
		read(`row=(\d+)`, 10, "/loki/api/v1/query_range", `query={kind="tailed"}`, "limit=5000", fmt.Sprint("start=", from.UnixNano()), fmt.Sprint("end=", to.UnixNano()))
		read(`"spanID":"(\w+)"`, 16, "/api/traces", "service=s0", fmt.Sprint("start=", from.UnixMicro()), fmt.Sprint("end=", to.UnixMicro()))
	}
	return numbers
}

// check holds each node against the ledger. From then on the store must have just what they show.
func (o *operator) check(harmed harm) {
	for _, h := range o.hosts {
		shown := map[int]bool{}
		for _, number := range o.numbersAt(h) {
			require.Contains(o.t, o.rows, number, "a row has come back")
			require.False(o.t, shown[number], "a row shows twice: %d", number)
			shown[number] = true
		}
		for number, must := range o.rows {
			if must && !shown[number] {
				require.True(o.t, harmed.explains(o.written[number-1], o.admitted), "a row is lost: %d", number)
				o.t.Log("a salvage has owned up to", number)
			}
		}
		o.rows, o.admitted = shown, nil
	}
	stand := map[order]bool{}
	for d := range o.listed() {
		require.Contains(o.t, o.standing, d, "a deletion has come back")
		stand[d] = true
	}
	for d, must := range o.standing {
		require.True(o.t, stand[d] || !must, "a deletion is lost: %v", d)
	}
	o.standing = stand
}

func TestReadsRecoverFromARestoreThatUndoesOnlyANewLane(t *testing.T) {
	playDamaged(t, func(s *stage) {
		s.ExpectDamage()
		s.start(querier)
		time.Sleep(10 * time.Second)
		held := s.Obstruct(Refuse, requests(nil, "list", commit.RegistrationsPrefix))
		time.Sleep(time.Second)
		snapshot := s.backUp("")
		writer := s.Start(ingester)
		s.until("a write is acknowledged", func() bool { return bucketPush(s, writer, "undone") })
		time.Sleep(200 * time.Millisecond)
		writer.Kill()
		s.reset(snapshot)
		held.Lift()
		time.Sleep(time.Minute)
		s.salvage()
		for _, h := range []*Host{s.start(querier), s.start(querier)} {
			time.Sleep(10 * time.Second)
			_, exchange := bucketLines(s, h)
			require.True(t, exchange.OK(), exchange.Text)
		}
	})
}
