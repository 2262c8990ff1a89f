package catalog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pail/internal/store/block"
	"pail/internal/store/commit"
)

const aYear = 365 * 24 * time.Hour

// machine writes a checkpoint every 2 s. Its clocks are wrong by so much: with file://, by the same.
type machine struct {
	t                  *testing.T
	right              time.Time
	bucketOff, nodeOff time.Duration
	suspended          time.Duration

	object []byte
	stored time.Time
	known  *Checkpoint
	leader commit.NodeID
}

func newMachine(t *testing.T) *machine {
	m := &machine{t: t, right: time.Unix(1_800_000_000, 0), object: First(1).Encode()}
	m.stored = m.right
	m.restart()
	m.run(10 * time.Second)
	return m
}

func (m *machine) now() moment {
	return moment{wall: m.right.Add(m.nodeOff), monotonic: m.right.Add(-m.suspended)}
}

// suspend lets time pass that the monotonic clock does not count.
func (m *machine) suspend(d time.Duration) {
	m.right = m.right.Add(d)
	m.suspended += d
}

func (m *machine) setClocks(off time.Duration) {
	m.bucketOff = off
	m.nodeOff = off
}

func (m *machine) read() {
	cp, err := decodeCheckpoint(m.object)
	require.NoError(m.t, err)
	cp.setTime(m.stored, m.known, m.now())
	m.known = cp
}

func (m *machine) restart() {
	m.leader++
	m.known = new(Checkpoint)
	m.read()
}

// run returns how far ahead of the right time Passed has been at the most.
func (m *machine) run(d time.Duration) (ahead time.Duration) {
	for range d / (2 * time.Second) {
		m.right = m.right.Add(2 * time.Second)
		next := Amend(m.known, m.leader, func() uint64 { return 1 })
		next.storedClock = m.known.clock.worthStoring(m.now())
		m.object = next.Encode()
		m.stored = m.right.Add(m.bucketOff)
		m.read()
		ahead = max(ahead, m.known.Passed().Sub(m.right))
	}
	return ahead
}

// accept is an operator's command, which runs beside the leader.
func (m *machine) accept() {
	cp, err := decodeCheckpoint(m.object)
	require.NoError(m.t, err)
	cp.setTime(m.stored, new(Checkpoint), m.now())
	believed, next := cp.acceptClock(func() uint64 { return 1 })
	next.storedClock = believed.clock.worthStoring(m.now())
	m.object = next.Encode()
	m.read()
}

func TestClocksThatAreAllFarAheadExpireNothingUntilTheyAreAccepted(t *testing.T) {
	for _, off := range []time.Duration{25 * time.Hour, aYear} {
		m := newMachine(t)
		m.setClocks(off)
		for range 6 {
			require.Zero(t, m.run(5*time.Hour))
			m.restart()
		}
		require.InDelta(t, off, m.known.UnacceptedJump(), float64(time.Minute))
		sleeper := m.known

		m.accept()
		m.run(10 * time.Second)
		require.Equal(t, m.right.Add(off), m.known.Passed())
		m.known = sleeper // it has missed the command's own checkpoint
		m.read()
		require.Zero(t, m.known.UnacceptedJump())

		m.setClocks(2 * off)
		require.Equal(t, off, m.run(2*time.Hour), "an acceptance covers no later jump")
	}
}

func TestABlockDoesNotAgeWhenClocksThatWereFarBehindArePutRight(t *testing.T) {
	m := newMachine(t)
	m.setClocks(-aYear)
	m.run(2 * time.Second)
	m.restart()
	date := m.flushRowsOf(m.right.Add(-aYear))
	flushed := m.right
	m.setClocks(0)
	m.run(30 * time.Hour)
	require.InDelta(t, m.right.Sub(flushed), m.known.Passed().Sub(date()), float64(time.Minute))
}

func TestOneWrongClockNeverMakesTimePass(t *testing.T) {
	for _, off := range [][2]time.Duration{{aYear, 0}, {0, aYear}, {-aYear, 0}, {0, -aYear}} {
		m := newMachine(t)
		m.bucketOff = off[0]
		m.nodeOff = off[1]
		assert.Zero(t, m.run(3*time.Hour), off)
		m.restart()
		assert.Zero(t, m.run(time.Minute), off)
		m.setClocks(0)
		assert.Zero(t, m.run(2*time.Hour), off)
		require.Equal(t, off[0] < 0, m.known.UnacceptedJump() > 0, "only a bucket's clock that was behind has jumped ahead")
		if off[0] < 0 {
			m.accept()
			m.run(2 * time.Second)
		}
		assert.Equal(t, m.right, m.known.Passed(), off)
	}
}

func TestAJumpOfAllClocksIsNotBelievedThoughNodesRestart(t *testing.T) {
	m := newMachine(t)
	m.setClocks(aYear)
	for range 50 {
		m.restart()
		assert.Zero(t, m.run(time.Minute))
	}
	m.setClocks(0)
	m.run(2 * time.Minute)
	assert.Equal(t, m.right, m.known.Passed())
	assert.True(t, checkpointFormat.Begins(m.object))
}

func TestTimeInWhichNoNodeRanIsBelievedOnceItHasLasted(t *testing.T) {
	for down, wait := range map[time.Duration]time.Duration{50 * time.Second: 0, 5 * time.Minute: 5 * time.Minute, 23 * time.Hour: time.Hour} {
		m := newMachine(t)
		m.right = m.right.Add(down)
		for range 10 {
			m.restart()
			m.run(wait/10 + 4*time.Second)
		}
		assert.Equal(t, m.right, m.known.Passed(), down)
		assert.True(t, checkpointFormat.Begins(m.object), down)
	}
}

// flush has the next checkpoint take in a block, and returns a function that gives its date.
func (m *machine) flush() (date func() time.Time) { return m.flushRowsOf(m.known.Present()) }

func (m *machine) flushRowsOf(at time.Time) (date func() time.Time) {
	meta := block.Meta{ID: block.ID{Lane: 1, N: uint64(m.right.Unix())}}
	meta.MaxTime = at.UnixMilli()
	m.known.blocks.add(Block{Meta: meta, Arrived: m.known.dateBlock()})
	return func() time.Time { return time.Unix(m.known.Arrival(m.known.Block(meta.ID)), 0) }
}

// The rows are 33 days old. No checkpoint on the way may show them to have arrived longer ago than they have.
func TestABlockIsNotDatedEarlyThoughBothClocksWereBehind(t *testing.T) {
	const day = 24 * time.Hour
	for _, behind := range []time.Duration{aYear, 40 * day, 10 * day, time.Hour} {
		for name, putRight := range map[string]func(*machine){
			"while a node runs": func(m *machine) { m.setClocks(0) },
			"while none runs":   func(m *machine) { m.setClocks(0); m.restart() },
			"in two steps":      func(m *machine) { m.setClocks(-behind / 2); m.run(2 * time.Hour); m.setClocks(0) },
		} {
			m := newMachine(t)
			m.setClocks(-behind)
			m.run(2 * time.Second)
			m.restart()
			date := m.flushRowsOf(m.right.Add(-33 * day))
			flushed := m.right
			m.run(time.Minute)
			putRight(m)
			for i := range 3600 {
				m.run(2 * time.Second)
				if i%700 == 0 {
					m.restart()
				}
				if i == 1800 && m.known.UnacceptedJump() > 0 {
					m.accept()
				}
				require.LessOrEqual(t, m.known.Passed().Sub(date()), m.right.Sub(flushed)+time.Minute, "%s behind, %s", behind, name)
			}
			require.WithinRange(t, date(), flushed.Add(-time.Minute), flushed.Add(5*time.Minute), "%s behind, %s", behind, name)
		}
	}
}

func TestAShortJumpOfAllClocksKeepsNoLateBlockForLonger(t *testing.T) {
	m := newMachine(t)
	date := m.flushRowsOf(m.right.Add(-aYear))
	flushed := m.right
	m.setClocks(aYear)
	m.run(10 * time.Minute)
	m.setClocks(0)
	m.run(2 * time.Hour)
	require.WithinDuration(t, flushed, date(), time.Minute)
}

func TestWhicheverClockWasWrongABlockIsDatedNeitherEarlyNorAhead(t *testing.T) {
	for _, off := range [][2]time.Duration{{0, aYear}, {-aYear, 0}, {0, -aYear}, {-2 * time.Minute, 0}} {
		m := newMachine(t)
		before := m.flush()
		dated := before()
		m.run(time.Hour)
		m.bucketOff = off[0]
		m.nodeOff = off[1]
		m.run(2 * time.Second)
		m.restart()
		date := m.flush()
		flushed := m.right
		m.run(10 * time.Minute)
		assert.False(t, date().After(m.right), off)
		m.restart()
		m.setClocks(0)
		m.run(2 * time.Hour)
		assert.WithinRange(t, date(), flushed, flushed.Add(11*time.Minute), off)
		assert.Equal(t, dated, before(), off)
		assert.True(t, checkpointFormat.Begins(m.object), off)
	}
}

// lead has another node take over, whose clock is off by so much.
func (m *machine) lead(off, d time.Duration) {
	m.run(2 * time.Second)
	m.nodeOff = off
	m.restart()
	m.run(d)
}

func TestLeadersWhoseClocksAreFastByTurnsDoNotKeepABlockYoung(t *testing.T) {
	m := newMachine(t)
	m.lead(aYear, time.Minute)
	date := m.flush()
	flushed := m.right
	for range 10 {
		m.lead(time.Hour, 10*time.Minute)
		m.lead(aYear, 10*time.Minute)
		m.flush()
	}
	assert.WithinDuration(t, flushed, date(), time.Minute)
}

func TestALeaderWhoseClockIsSlowDoesNotForgetThatTheBucketsWasBehind(t *testing.T) {
	for name, off := range map[string]time.Duration{"the first leads again": 0, "the slow one leads on": -aYear} {
		m := newMachine(t)
		m.bucketOff = -35 * 24 * time.Hour
		m.run(2 * time.Second)
		m.lead(0, time.Minute)
		date := m.flush()
		flushed := m.right
		m.lead(-aYear, 10*time.Minute)
		m.lead(off, 10*time.Minute)
		m.bucketOff = 0
		m.run(10 * time.Second)
		assert.WithinRange(t, date(), flushed.Add(-time.Minute), m.right, name)
	}
}

func TestDatesMoveOnThoughTheBucketsClockCatchesUpUnderAFastLeader(t *testing.T) {
	for _, off := range []time.Duration{time.Hour, aYear} {
		m := newMachine(t)
		m.bucketOff = -35 * 24 * time.Hour
		m.run(2 * time.Second)
		m.lead(0, time.Minute)
		date := m.flush()
		flushed := m.right
		m.lead(off, time.Minute)
		m.bucketOff = 0
		m.run(10 * time.Second)
		assert.WithinRange(t, date(), flushed.Add(-time.Minute), m.right, off)
	}
}

func TestBlocksAgeWhileNoNodeRunsThoughTheLeadersClockIsFast(t *testing.T) {
	m := newMachine(t)
	m.lead(5*time.Minute, time.Minute)
	date := m.flush()
	flushed := m.right
	m.run(time.Minute)
	for range 5 {
		m.right = m.right.Add(24 * time.Hour)
		m.restart()
		m.run(time.Minute)
	}
	assert.WithinDuration(t, flushed, date(), time.Minute)
}

func TestAJumpOfAllClocksMovesNoDate(t *testing.T) {
	for name, jump := range map[string]func(*machine){
		"they are wrong for ten seconds": func(m *machine) {
			m.setClocks(aYear)
			m.run(10 * time.Second)
			m.setClocks(0)
		},
		"the machine was suspended": func(m *machine) { m.suspend(aYear) },
	} {
		m := newMachine(t)
		date := m.flush()
		flushed := m.right
		m.run(time.Minute)
		jump(m)
		m.run(2 * time.Hour)
		assert.WithinDuration(t, flushed, date(), time.Minute, name)
	}
}

// While the time in which no node ran is in doubt, rows are dated by the slow leader's clock. That is no agreement with the bucket's.
func TestALeaderWhoseClockIsSlowDoesNotForgetTheLagAfterATimeWithoutNodes(t *testing.T) {
	m := newMachine(t)
	m.bucketOff = -45 * time.Minute
	m.run(2 * time.Second)
	m.lead(0, time.Minute)
	date := m.flush()
	flushed := m.right
	m.lead(-time.Hour, time.Minute)
	m.right = m.right.Add(20 * time.Minute)
	m.restart()
	m.run(time.Minute)
	m.bucketOff = 0
	m.lead(0, 10*time.Minute)
	assert.WithinRange(t, date(), flushed.Add(-time.Minute), m.right)
}

// The steady clock, by which the row is dated, has missed the suspension. The bucket's is too far behind for the date to move before it is put right.
func TestALeaderWhoseClockIsSlowDoesNotForgetTheLagOfASuspension(t *testing.T) {
	for name, meanwhile := range map[string]func(*machine){"idle": func(*machine) {}, "busy": func(m *machine) { m.flush() }} {
		m := newMachine(t)
		m.bucketOff = -35 * 24 * time.Hour
		m.run(2 * time.Second)
		m.suspend(5 * time.Minute)
		m.run(4 * time.Second)
		date := m.flush()
		flushed := m.right
		m.lead(-40*24*time.Hour, 10*time.Second)
		meanwhile(m)
		m.suspend(5 * time.Minute)
		m.run(4 * time.Second)
		m.bucketOff = 0
		m.run(10 * time.Second)
		m.lead(0, 5*time.Minute)
		assert.WithinRange(t, date(), flushed.Add(-time.Minute), m.right, name)
		assert.Zero(t, m.known.lag.by, name)
	}
}

func TestABlockIsNotDatedEarlyThoughASlowLeaderIsSuspendedWhileTheBucketIsFurtherBehind(t *testing.T) {
	m := newMachine(t)
	m.bucketOff = -3 * time.Hour
	m.run(2 * time.Second)
	m.suspend(10 * time.Minute)
	m.run(4 * time.Second)
	m.right = m.right.Add(2 * time.Hour)
	m.restart()
	m.run(10 * time.Second)
	date := m.flush()
	flushed := m.right
	m.lead(-time.Hour, 10*time.Second)
	m.suspend(5 * time.Minute)
	m.run(4 * time.Second)
	m.bucketOff = 0
	m.run(10 * time.Second)
	m.lead(0, 5*time.Minute)
	require.WithinRange(t, date(), flushed.Add(-time.Minute), m.right)
}

// misfortune sets the bucket's clock, changes the leader, suspends the machine or stops all nodes for a while.
// No leader's clock is behind by as much as the bucket's, since nothing could show that.
func (m *machine) misfortune(random *rand.Rand) {
	bucketOffs := []time.Duration{0, -20 * time.Minute, -3 * time.Hour, -aYear}
	leaderOffs := []time.Duration{0, 0, -7 * time.Minute, -9 * time.Hour, -2 * aYear}
	switch random.IntN(4) {
	case 0:
		m.bucketOff = bucketOffs[random.IntN(len(bucketOffs))]
	case 1:
		m.lead(leaderOffs[random.IntN(len(leaderOffs))], 4*time.Second)
	case 2:
		m.suspend(time.Duration(2+random.IntN(20)) * time.Minute)
	case 3:
		m.right = m.right.Add(time.Duration(2+random.IntN(120)) * time.Minute)
		m.restart()
	}
	m.run(6 * time.Second)
}

func TestABlockThatALeaderWithARightClockTookInIsNotDatedEarlyWhateverFollows(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		m := newMachine(t)
		for range random.IntN(5) {
			m.misfortune(random)
		}
		m.lead(0, 10*time.Second)
		date := m.flush()
		flushed := m.right
		m.run(2 * time.Second)
		for range 6 {
			m.misfortune(random)
		}
		m.bucketOff = 0
		m.run(10 * time.Second)
		m.lead(0, 20*time.Second)
		assert.WithinRange(t, date(), flushed.Add(-time.Minute), m.right, "seed %d", seed)
	}
}
