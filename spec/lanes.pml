/* The commit protocol of spec/design.md, for one lane, with no clock anywhere.
 *
 * Every process may pause for ever between two bucket requests (a crash), every
 * reply to a commit may be lost, and every PUT may land again arbitrarily late.
 * Each -D switch below drops one rule; ./check shows that each drop breaks a promise.
 * The reader believes only slots that it has read. The code skips ahead by a listing, and then reads the last
 * slot and the empty one after it. That shows the same, since records won all slots before one that is taken.
 * Not modelled: shards, block merges, the counting of retried writes, the witness, rebuilding
 * the catalog, retired lanes, formats, deleted slots, and the early sweep of losing copies.
 * spec/design.md names their tests. */

#define N 2                      /* commits the writer attempts */
/* With VANISHING, something else may delete the registration. Those runs have one checkpointer, since both
 * together take three times as long. Without it the roll is left out, as it then shows nothing new. */
#if defined(NO_ROLL) || defined(NO_NEW_LANES)
#define VANISHING
#endif

#define EMPTY  0
#define RECORD 1
#define FENCE  2

/* The bucket. */
byte slot[N + 1];                /* commits/<lane>/<n> */
bool segment[N];                 /* segments/<lane>/<n>    */
bool registered;                 /* lanes/<lane>       */
bool enrolled;                   /* lanesnew           */

typedef Checkpoint {
  bool known, closed;
  byte cut;                      /* commits below this are in the checkpoint */
  byte compacted;                /* commits below this are in blocks         */
  byte copies[N]                 /* how often the blocks hold each commit    */
}
Checkpoint current, blank;          /* catalog/current */
#define VERSION (current.known + current.closed + current.cut + current.compacted + 8 * current.copies[0])

bool acked[N];
bool lateRecord[N], lateRegistration;

inline copy(to, from) {
  to.known = from.known; to.closed = from.closed;
  to.cut = from.cut; to.compacted = from.compacted;
  to.copies[0] = from.copies[0]; to.copies[1] = from.copies[1]
}
inline load(to)          { d_step { copy(to, current) } }
inline putIfAbsent(n, v) { if :: slot[n] == EMPTY -> slot[n] = v :: else fi }

active proctype Writer() {
  byte n;
  atomic { registered = true; lateRegistration = true }
#if defined(VANISHING) && !defined(NO_ROLL)
  enrolled = !current.known;
#endif
upload:
  atomic { n < N -> segment[n] = true }
put:
  atomic {
    lateRecord[n] = true;
    if
    :: putIfAbsent(n, RECORD); goto put                 /* the reply was lost */
    :: slot[n] == EMPTY -> slot[n] = RECORD; goto ack   /* 200 */
    :: slot[n] != EMPTY                                 /* 412 */
    fi
  }
#ifndef ACK_ON_CONFLICT
  if                                                    /* whose record is it? */
  :: slot[n] == EMPTY -> goto put
  :: slot[n] == RECORD                                  /* a FENCE ends the lane here */
  fi;
#endif
ack:
  atomic { acked[n] = true; n++; goto upload }
}

active proctype LatePuts() {
  do
  :: atomic { lateRegistration -> registered = true; lateRegistration = false }
  :: atomic { lateRecord[0] -> putIfAbsent(0, RECORD); lateRecord[0] = false }
  :: atomic { lateRecord[1] -> putIfAbsent(1, RECORD); lateRecord[1] = false }
  od
}

inline advance(c) {
  if
  :: !c.known && (registered || enrolled) -> c.known = true
  :: c.known && !c.closed && slot[c.cut] == RECORD -> c.cut++
  :: c.known && !c.closed ->                            /* the lane seems dead; it may not be */
#ifndef NO_FENCE
     putIfAbsent(c.cut, FENCE); c.closed = (slot[c.cut] == FENCE)
#else
     c.closed = (slot[c.cut] == EMPTY)
#endif
  :: c.compacted < c.cut && slot[c.compacted] == RECORD && segment[c.compacted] ->
     c.copies[c.compacted]++; c.compacted++
#ifdef FORGET_CLOSED
  :: c.closed && c.compacted == c.cut && c.copies[0] < 2 ->
     c.known = false; c.closed = false; c.cut = 0; c.compacted = 0
#endif
  fi
}

/* Two nodes race to write checkpoints: one is never paused, the other may be at any step. */
active proctype QuickCheckpointer() {
  do :: atomic { advance(current) } od
}

#ifndef VANISHING
active proctype SlowCheckpointer() {
  Checkpoint c;
  byte base;
  do
  :: atomic { load(c); base = VERSION };
     atomic { if :: advance(c) :: true fi };
     d_step {
#ifndef NO_IF_MATCH
       if :: base == VERSION -> copy(current, c) :: else fi;   /* PUT with If-Match */
#else
       copy(current, c);
#endif
       base = 0; copy(c, blank)
     }
  od
}
#endif

/* Checkpoints only move forward, so what an old one allowed the newest allows too. */
active proctype Sweeper() {
  do
  :: d_step { current.compacted > 0 -> slot[0] = EMPTY }
  :: d_step { current.compacted > 1 -> slot[1] = EMPTY }
  :: d_step { current.compacted > 0 || (current.closed && current.cut <= 0) -> segment[0] = false }
  :: d_step { current.compacted > 1 || (current.closed && current.cut <= 1) -> segment[1] = false }
  :: d_step { current.closed -> registered = false }
#ifdef VANISHING
  :: d_step { registered -> registered = false }
  :: d_step { current.known -> enrolled = false }       /* by the next writer that enrols */
#endif
#ifdef DELETE_FENCE
  :: d_step { current.closed -> slot[current.cut] = EMPTY }
#endif
  od
}

/* One strong read, starting from a checkpoint of any age. It must count every write
 * acknowledged before it began exactly once, and no write twice. */
#define ONCE(n) (c.copies[n] <= 1 && (!owed[n] || c.copies[n] == 1))
active proctype Reader() {
  Checkpoint c;
  bool owed[N], seen;
  byte tip;
  load(c);
  atomic { owed[0] = acked[0]; owed[1] = acked[1]; tip = c.compacted }
  seen = c.known || registered || enrolled;
probe:
  do
  :: d_step { seen && slot[tip] == RECORD -> tip++ }
#ifdef TRUST_FENCE
  :: slot[tip] == FENCE -> goto fetch
#endif
  :: !seen || slot[tip] != RECORD -> break
  od;
#ifndef NO_RECHECK
  atomic {                                              /* was that slot empty, or swept? */
    copy(c, current);
#ifndef NO_NEW_LANES
    if :: c.known && !seen -> seen = true; tip = c.compacted; goto probe :: else fi;
#endif
    if
    :: c.compacted > tip -> seen = true; tip = c.compacted; goto probe
    :: c.compacted <= tip && c.cut > tip -> tip = c.cut
    :: else
    fi
  }
#endif
fetch:
  atomic {
    if
    :: c.compacted >= tip -> assert(ONCE(0) && ONCE(1)); owed[0] = 0; owed[1] = 0; tip = 0; seen = 0; copy(c, blank)
    :: c.compacted < tip && slot[c.compacted] == RECORD && segment[c.compacted] ->
       c.copies[c.compacted]++; c.compacted++; goto fetch
    :: else ->                                          /* 404: a newer checkpoint must explain it */
       assert(current.compacted > c.compacted);
       copy(c, current); seen = true; tip = c.compacted; goto probe
    fi
  }
}
