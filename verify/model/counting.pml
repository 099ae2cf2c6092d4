/*
 * Followers that count the majority themselves, from their own disk and their leader's word (docs/replication.md).
 *
 * As in rejoining.pml, all logs form a tree of entries, a log is the number of its last entry, and an append may arrive at any time.
 * Here a write takes time. An fsync that fails is one that never ends. A word is made when its write begins, can be used once that has
 * ended, and stays with the follower for as long as it likes, whatever has become of the leader.
 *
 * Servers 0 to 2 are the voters, and 0 leads term 1. With STAND_IN a second run of server 2 starts on an old disk, while the first may go on
 * and never learns of it. That covers a restart too. With CHANGES there is a fourth server, which takes entries and may be added.
 *
 * The properties: no two commits contradict each other, every later leader has all committed entries, and an entry is on a majority of the
 * voters' disks before anybody commits it. With HOLDER a leader grants a turn that names an entry before that is committed. The holder runs
 * once any server has committed that far, and must see only what is committed.
 */

#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 4       /* At most 7. */
#endif
#ifndef CHANGES
#define CHANGES 0
#endif

#ifdef STAND_IN
#define RUNS 4
#define SERVER(who) ((who) == 3 -> 2 : (who))
#else
#define RUNS (CHANGES > 0 -> 4 : 3)
#define SERVER(who) (who)
#endif

/* Sets of servers and of entries are bit masks. */
#define ONLY(x) (1 << (x))
#define HAS(set, x) (((set) >> (x)) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6) + HAS(s, 7))
#define IS_MAJORITY(some, voters) (2 * SIZE((some) & (voters)) > SIZE(voters))

typedef Entry {
    byte term;
    byte path;          /* Itself and all entries before it. */
    byte voters;        /* As of this entry. */
    bool admits;        /* Whether it, or one before it, admits the stand-in. */
    byte writers        /* The servers that have synced it. */
}
Entry entries[ENTRIES + 1];
byte made;

#define HOLDS(log, e) HAS(entries[log].path, e)
#define INDEX(e) SIZE(entries[e].path)
#define POSITION(e) (entries[e].term * 8 + INDEX(e))

mtype = { FOLLOWER, CANDIDATE, LEADER };

typedef Run {
    byte term;
    byte log;
    mtype role = FOLLOWER;
    bool rejoining;

    /* As a leader: the last entry that it has committed in this term. */
    byte commit;

    /* As a follower: how far its log matches that of the leader of its term, and how much of that it has acknowledged. */
    byte matched;
    byte acked;

    /* The last word that it has been given. Its term is that of its entry. */
    byte word;
    byte wordFrom
}
Run runs[4];
#define me runs[_pid]
#define MY_VOTERS entries[me.log].voters

/* Only the properties and the bounds use these. */
byte chosen, chosenInTerm, changes;

#define IS_REPLACED_IN(who, log) (who == 2 && entries[log].admits)
#define COUNTS(who) (!runs[who].rejoining && !IS_REPLACED_IN(who, me.log))

#ifdef WORD_BEFORE_THE_TERM_HAS_BEGUN
#define HAS_BEGUN true
#else
#define HAS_BEGUN (me.commit > 0)
#endif
#define IS_SETTLED (me.commit == 0 || entries[me.commit].voters == MY_VOTERS)

#ifdef WORD_AMONG_FOUR
#define NEEDS_ONE_ACK true
#else
#define NEEDS_ONE_ACK (SIZE(MY_VOTERS) <= 3)
#endif

#if defined(WORD_TO_A_REJOINING_RUN)
#define DESERVES_WORD(who) (HAS(MY_VOTERS, SERVER(who)) && !IS_REPLACED_IN(who, me.log))
#elif defined(WORD_TO_A_REPLACED_RUN)
#define DESERVES_WORD(who) (HAS(MY_VOTERS, SERVER(who)) && !runs[who].rejoining)
#elif defined(WORD_TO_A_NON_VOTER)
#define DESERVES_WORD(who) COUNTS(who)
#else
#define DESERVES_WORD(who) (HAS(MY_VOTERS, SERVER(who)) && COUNTS(who))
#endif

#ifdef WORD_BEFORE_THE_FSYNC
#define HAS_ARRIVED true
#else
#define HAS_ARRIVED HAS(entries[me.word].writers, me.wordFrom)
#endif

#ifdef WORD_OUTLIVES_ITS_TERM
#define IS_OF_MY_TERM true
#else
#define IS_OF_MY_TERM (entries[me.word].term == me.term)
#endif

#ifdef OWN_DISK_IS_NOT_AWAITED
#define ON_OWN_DISK me.matched
#else
#define ON_OWN_DISK me.acked
#endif

inline follow(who, newTerm) {
    if
    :: runs[who].term < newTerm ->
        runs[who].term = newTerm; runs[who].role = FOLLOWER;
        runs[who].commit = 0; runs[who].matched = 0; runs[who].acked = 0
    :: else
    fi
}

inline sync(who) {
    for (i : 1 .. made) {
        entries[i].writers = entries[i].writers | (HOLDS(runs[who].log, i) -> ONLY(SERVER(who)) : 0)
    }
    runs[who].acked = runs[who].matched;
    i = 0
}

inline makeEntry(newVoters, admitsNow) {
    made++;
    entries[made].term = me.term;
    entries[made].path = entries[me.log].path | ONLY(made);
    entries[made].voters = newVoters;
    entries[made].admits = entries[me.log].admits || admitsNow;
    me.log = made;
    printf("%d makes entry %d in term %d, with the voters %d\n", _pid, made, me.term, newVoters)
}

#ifdef HOLDER
byte granted;

/* A frame has what its server has committed. The variation shows the leader's own entry instead, which a grant could carry sealed. */
#ifdef GRANT_CARRIES_THE_ENTRY
#define SEEN(e) granted
#else
#define SEEN(e) e
#endif
#define SEND_FRAME(e) assert(granted == 0 || INDEX(e) < INDEX(granted) || HOLDS(chosen, SEEN(e)))
#else
#define SEND_FRAME(e) skip
#endif

inline commitUpTo(e, among) {
    printf("%d commits entry %d\n", _pid, e);
    if
    :: !HOLDS(chosen, e) ->
        assert(HOLDS(e, chosen));
        assert(IS_MAJORITY(entries[e].writers, among));
        for (i : 0 .. RUNS - 1) { assert(runs[i].role != LEADER || runs[i].term < me.term || HOLDS(runs[i].log, e)) }
        i = 0;
        chosen = e; chosenInTerm = me.term
    :: else
    fi;
    SEND_FRAME(e)
}

active [4] proctype Replica() {
    byte i, other, sent, e, holders;
    if
    :: d_step {
        _pid == 0 ->
        me.term = 1; me.role = LEADER;
        makeEntry(7, false);
        me.commit = 1; chosen = 1; chosenInTerm = 1; entries[1].writers = 15;
        for (i : 0 .. 3) { runs[i].term = 1; runs[i].log = 1 }
        runs[3].rejoining = (SERVER(3) == 2);
        i = 0
    }
    :: made > 0
    fi;
end:
    do
    :: atomic { /* Stand in a later term, and win it or not. Each vote waits for its voter's disk. */
        _pid < RUNS && !me.rejoining && HAS(MY_VOTERS, SERVER(_pid)) ->
#ifdef IN_TURN
        /* A bound: servers 2 and 0 take turns, each with the vote of server 1. */
        other = ONLY(_pid) | ONLY(1);
        e = (runs[1].term < TERMS && _pid == runs[1].term % 2 * 2 -> runs[1].term + 1 : 0);
#else
        select (other : 1 .. ONLY(RUNS) - 1);
        select (e : 2 .. TERMS);
#endif
        d_step {
            if
            :: e > me.term && HAS(other, _pid) ->
                for (sent : 0 .. RUNS - 1) {
                    if
                    :: HAS(other, sent) && runs[sent].term < e && !runs[sent].rejoining && POSITION(runs[sent].log) <= POSITION(me.log) ->
                        follow(sent, e);
                        sync(sent);
                        holders = holders | (IS_REPLACED_IN(sent, me.log) -> 0 : ONLY(SERVER(sent)))
                    :: else
                    fi
                }
                if
                :: IS_MAJORITY(holders, MY_VOTERS) ->
                    printf("%d wins term %d with the votes %d\n", _pid, me.term, holders);
                    assert(me.term < chosenInTerm || HOLDS(me.log, chosen));
                    me.role = LEADER;
                    if
                    :: made < ENTRIES -> makeEntry(MY_VOTERS, false)
                    :: else
                    fi
                :: else
                fi
            :: else
            fi;
            other = 0; sent = 0; e = 0; holders = 0
        }
    }
    :: d_step { me.role == LEADER && made < ENTRIES -> makeEntry(MY_VOTERS, false) }
    :: d_step { me.role == LEADER && made < ENTRIES && runs[3].rejoining && !entries[me.log].admits -> makeEntry(MY_VOTERS, true) }
    :: atomic { /* Add or remove one voter. */
        me.role == LEADER && made < ENTRIES && changes < CHANGES && me.commit > 0 && IS_SETTLED ->
        select (other : 0 .. 3);
        d_step {
            if
            :: other != _pid -> changes++; makeEntry(MY_VOTERS ^ ONLY(other), false)
            :: else
            fi;
            other = 0
        }
    }
    :: atomic { /* Take entries up to e, which a leader sent when its log ended at `sent`. */
        _pid < RUNS ->
        select (sent : 1 .. made);
        select (e : 1 .. sent);
        d_step {
            if
            :: HOLDS(sent, e) && !HOLDS(chosen, e) && entries[sent].term >= me.term && !(me.role == LEADER && entries[sent].term == me.term) ->
                printf("%d takes entry %d in term %d\n", _pid, e, entries[sent].term);
                follow(_pid, entries[sent].term);
                me.log = (HOLDS(me.log, e) -> me.log : e);
                me.matched = (e > me.matched -> e : me.matched)
            :: else
            fi;
            sent = 0; e = 0
        }
    }
#ifdef HOLDER
    :: d_step { me.role == LEADER && granted == 0 && !HOLDS(chosen, me.log) -> granted = me.log }
#endif
    :: d_step { _pid < RUNS -> sync(_pid) }
    :: atomic { /* Commit as a leader. */
        me.role == LEADER && me.commit < me.log ->
        select (e : me.commit + 1 .. me.log);
        d_step {
            holders = entries[e].writers & ONLY(SERVER(_pid));
            for (i : 0 .. RUNS - 1) {
                holders = holders | (runs[i].term == me.term && runs[i].acked >= e && COUNTS(i) -> ONLY(SERVER(i)) : 0)
            }
            if
            :: entries[e].term == me.term && IS_MAJORITY(holders, MY_VOTERS) -> commitUpTo(e, MY_VOTERS); me.commit = e
            :: else
            fi;
            i = 0; e = 0; holders = 0
        }
    }
    :: d_step { /* Be admitted, once the entry that says so is committed. */
        me.rejoining && entries[chosen].admits ->
        printf("%d is admitted\n", _pid);
        follow(_pid, chosenInTerm);
        me.log = (HOLDS(me.log, chosen) -> me.log : chosen);
        sync(_pid);
        me.rejoining = false
    }
    :: atomic { /* Give a follower the word on the whole log. */
        me.role == LEADER && HAS_BEGUN && IS_SETTLED && NEEDS_ONE_ACK && !HOLDS(chosen, me.log) ->
        select (other : 0 .. RUNS - 1);
        d_step {
            if
            :: SERVER(other) != SERVER(_pid) && DESERVES_WORD(other) ->
#ifdef WORD_NAMES_NO_RUN
                other = (other == 2 -> 3 : other);
#endif
                printf("%d gives %d its word on entry %d\n", _pid, other, me.log);
                runs[other].word = me.log; runs[other].wordFrom = SERVER(_pid)
            :: else
            fi;
            other = 0
        }
    }
    :: d_step { /* Commit as a follower, up to the lower of two indexes of its own log. */
        me.word > 0 && ON_OWN_DISK > 0 && HAS_ARRIVED && IS_OF_MY_TERM ->
        for (i : 1 .. ON_OWN_DISK) {
            e = (HOLDS(ON_OWN_DISK, i) && INDEX(i) <= INDEX(me.word) -> i : e)
        }
        commitUpTo(e, entries[me.word].voters);
        i = 0; e = 0
    }
    od
}
