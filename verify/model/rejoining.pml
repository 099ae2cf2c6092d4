/*
 * Raft with replicas that come back with an old or empty disk, while the members change (docs/replication.md).
 *
 * All logs together form a tree of entries, so a log is just the number of its last entry. Entries are numbered in the
 * order in which they were made. An append may arrive at any time after it was sent, even when its leader is long gone.
 * A vote or an acknowledgement stays with its receiver, who may act on it after the sender has lost its disk.
 *
 * The run starts with server 0 leading term 1, and entry 1 committed on all founders. Writes are durable at once. Any server
 * may be sent entries, which covers learners.
 *
 * By default a server that has left still counts among those that have lost data. With FORMER_VOTERS it does not, and any
 * minority of the present voters may lose theirs too. With DIRECTORY as well, a former voter loses data only once its move has
 * settled, and every start reads the floor of that time.
 *
 * A loss is unnoticed, as a rule. Beside those, NOTICED restarts may find a disk that is empty or known to be old, on any number of
 * servers. Such a replica is incomplete until it is readmitted. Witnesses are left out, as they only turn one kind of loss into the other.
 *
 * PLANNED of the restarts leave a token with a trustee. An old disk may have the token, if it is the very disk that stopped. A replica that
 * resumes with it votes at once. Every entry that is made after its start is taken to admit a later run, and so to replace the one that stopped.
 * That brings in the rules for replaced runs: a candidate ignores one, it starts over on finding out, and a unanimous election waits for its witnesses.
 *
 * The properties: no term has two leaders, and every later leader and every later commit has all committed entries.
 */

#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef FOUNDERS
#define FOUNDERS 3      /* The first so many servers are the voters at the start. */
#endif
#ifndef FEWEST
#define FEWEST FOUNDERS /* No change leaves fewer voters. */
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 3       /* At most 7. */
#endif
#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef LOSSES
#define LOSSES 1        /* How many of the restarts may find an old or empty disk. */
#endif
#ifndef AT_ONCE
#define AT_ONCE 1       /* How many servers may have lost data and not yet been readmitted. It must be a minority. */
#endif
#ifndef NOTICED
#define NOTICED 0
#endif
#ifndef PLANNED
#define PLANNED 0
#endif
#ifndef DISCARDS
#define DISCARDS 0      /* How often a server that has been removed may discard its replica. */
#endif

/* Sets of servers, of entries and of terms are bit masks. */
#define ONLY(x) (1 << (x))
#define HAS(set, x) (((set) >> (x)) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5) + HAS(s, 6) + HAS(s, 7))
#define IS_MAJORITY(some, voters) (2 * SIZE((some) & (voters)) > SIZE(voters))

/* Entry 0 stands for the empty log. */
typedef Entry {
    byte term;
    byte path;          /* Itself and all entries before it. */
    byte voters;        /* As of this entry. A change takes effect when it is appended. */
#ifdef FORMER_VOTERS
    byte change;        /* The entry that set the voters. */
    byte takers;        /* For such an entry: who has ever held it. A leader knows of no more than these. */
#endif
    byte commitThen     /* What its leader had committed when it made it. Each append that follows says at least that. */
}
Entry entries[ENTRIES + 1];
byte made;

#define HOLDS(log, e) HAS(entries[log].path, e)
#define INDEX(e) (SIZE(entries[e].path) - 1)
#define POSITION(e) (entries[e].term * 8 + INDEX(e))

mtype = { FOLLOWER, CANDIDATE, LEADER };

typedef Server {
    /* On its disk. */
    byte term;
    bool voted;
    byte log;
    byte floor;         /* While it rejoins, it backs no log that ends before this position. */

    mtype role = FOLLOWER;
    bool rejoining;
    bool incomplete;
    byte madeAtStart;   /* While it rejoins: entries with higher numbers are fresh. */

    /* As a candidate. */
    byte granted;
    byte trusted;       /* Those that were not rejoining when they voted. */
    byte sameRun;       /* Those that have not restarted since its poll. A leader keeps this if its election was unanimous. */

    /* As a leader. */
    byte commit;        /* The last entry of its own term that it has committed. */
    byte acked[SERVERS];
    byte countsFrom[SERVERS]    /* That acknowledgement counts once this entry, or a later one, is committed. */
}
Server servers[SERVERS];
#define me servers[_pid]
#define MY_VOTERS entries[me.log].voters

byte committedByMaker;  /* The entries that were committed by the leaders who made them. */

byte directorysFloor;

#if PLANNED
/* A server's last planned stop: what its disk held, and who would honour its token. */
typedef Stop {
    byte term;
    bool voted;
    byte log;
    byte madeThen;
    byte trustees;
    byte replacedBy;    /* Once it has resumed: the entries that admit another run. */
    bool onDisk
}
Stop stops[SERVERS];
byte planned;
#define myStop stops[_pid]
#endif

/* Only the properties and the bounds use these. */
byte chosen, chosenInTerm, termsLed;
byte amnesiacs;
byte changes, restarts, losses, noticed, discards;

inline follow(newTerm) {
    me.voted = me.voted && me.term == newTerm;
    me.term = newTerm;
    me.role = FOLLOWER;
    me.granted = 0; me.trusted = 0; me.sameRun = 0; me.commit = 0;
    for (i : 0 .. SERVERS - 1) { me.acked[i] = 0; me.countsFrom[i] = 0 }
    i = 0
}

inline makeEntry(newVoters) {
    made++;
    entries[made].term = me.term;
    entries[made].path = entries[me.log].path | ONLY(made);
    entries[made].voters = newVoters;
#ifdef FORMER_VOTERS
    entries[made].change = (entries[made].voters == MY_VOTERS -> entries[me.log].change : made);
    entries[made].takers = ONLY(_pid);
#endif
    entries[made].commitThen = (me.commit > 0 -> me.commit : entries[me.log].commitThen);
    me.log = made;
    printf("%d makes entry %d, with the voters %d\n", _pid, made, newVoters)
}

inline restart() {
    printf("%d starts with term %d and log %d\n", _pid, me.term, me.log);
    follow(me.term);
    me.rejoining = true;
    me.madeAtStart = made;
#if PLANNED
    myStop.onDisk = false; myStop.replacedBy = 0;
    for (i : 0 .. SERVERS - 1) { stops[i].trustees = stops[i].trustees & ~ONLY(_pid) }
    i = 0;
#endif
#ifndef OLD_DIRECTORY
    me.floor = (directorysFloor > me.floor -> directorysFloor : me.floor);
#endif
#ifndef LEADER_IGNORES_A_NEW_RUN
    for (i : 0 .. SERVERS - 1) { servers[i].sameRun = servers[i].sameRun & ~ONLY(_pid) }
    i = 0
#endif
}

inline voteFor(candidate) {
    printf("%d votes in term %d\n", _pid, me.term);
    me.voted = true;
#ifdef VOTER_MAY_START_AFTER_THE_POLL
    candidate.sameRun = candidate.sameRun | ONLY(_pid);
#endif
    candidate.granted = candidate.granted | (!me.rejoining || HAS(candidate.sameRun, _pid) -> ONLY(_pid) : 0);
#ifdef VOTES_COUNT_WHILE_REJOINING
    candidate.trusted = candidate.trusted | ONLY(_pid)
#else
    candidate.trusted = candidate.trusted | (me.rejoining -> 0 : ONLY(_pid))
#endif
}

#ifdef NO_FLOOR
#define MAY_BACK(log) true
#elif defined(INCOMPLETE_VOTES)
#define MAY_BACK(log) (!me.rejoining || POSITION(log) >= me.floor)
#else
#define MAY_BACK(log) (!me.rejoining || (!me.incomplete && POSITION(log) >= me.floor))
#endif

#define IS_UNANIMOUS ((me.granted & MY_VOTERS) == MY_VOTERS)

#ifdef COMMIT_ON_HALF
#define MAY_COMMIT(holders) (2 * SIZE((holders) & MY_VOTERS) >= SIZE(MY_VOTERS))
#else
#define MAY_COMMIT(holders) IS_MAJORITY(holders, MY_VOTERS)
#endif

#if defined(CHANGE_BEFORE_THE_LAST_IS_COMMITTED)
#define MAY_CHANGE (me.commit > 0)
#elif defined(CHANGE_BEFORE_A_COMMIT_IN_THE_TERM)
#define MAY_CHANGE (entries[(me.commit > 0 -> me.commit : entries[me.log].commitThen)].voters == MY_VOTERS)
#else
#define MAY_CHANGE (me.commit > 0 && entries[me.commit].voters == MY_VOTERS)
#endif

/* A voter goes only if all that stay, or a majority of them and one more, hold the change before. */
#if defined(FORMER_VOTERS) && !defined(REMOVE_AT_ONCE)
#define KNOWING(next) (entries[entries[me.log].change].takers & (next))
#define IS_WIDELY_KNOWN(next) (KNOWING(next) == (next) || SIZE(KNOWING(next)) > SIZE(next) / 2 + 1)
#else
#define IS_WIDELY_KNOWN(next) true
#endif

#ifdef FORMER_VOTERS
#define MAY_ADD(server) (!HAS(amnesiacs, server))
#define ARE_FEW_IN(e) (2 * SIZE((amnesiacs | ONLY(_pid)) & entries[e].voters) < SIZE(entries[e].voters))
#ifdef DIRECTORY
#define HAS_SETTLED (directorysFloor >= POSITION(entries[chosen].change))
#else
#define HAS_SETTLED true
#endif
#define MAY_LOSE (ARE_FEW_IN(chosen) && ARE_FEW_IN(made) && (HAS(entries[chosen].voters, _pid) || HAS_SETTLED))
#else
#define MAY_ADD(server) true
#define MAY_LOSE (SIZE(amnesiacs | ONLY(_pid)) <= AT_ONCE)
#endif

/* A bound: the first leader makes and commits all changes, then the disks are lost, and then one server stands. */
#ifdef MOVE_FIRST
#define MAY_FAIL (changes == CHANGES && chosen == made)
#define MAY_STAND (losses == LOSSES && servers[0].term < 2 && servers[1].term < 2 && servers[2].term < 2 && servers[3].term < 2)
#else
#define MAY_FAIL true
#define MAY_STAND true
#endif

#if PLANNED && !defined(REPLACED_RUN_COUNTS)
#define IS_REPLACED_IN(log) ((entries[log].path & myStop.replacedBy) != 0)
#else
#define IS_REPLACED_IN(log) false
#endif

#if PLANNED
#define WITNESSES (IS_UNANIMOUS && me.trusted != me.granted -> me.trusted : 0)
#else
#define WITNESSES 0
#endif
#define IS_WITNESSED(holders) (((holders) & me.trusted) == me.trusted || IS_MAJORITY((holders) & me.trusted, MY_VOTERS))

#ifdef TRUSTEE_IGNORES_ADMISSIONS
#define IS_UNREPLACED_AT(trustee) true
#else
#define IS_UNREPLACED_AT(trustee) (servers[trustee].log <= myStop.madeThen)
#endif

#ifdef READMIT_ON_AN_OLD_ENTRY
#define FRESH_ENTRIES 255
#else
#define FRESH_ENTRIES (255 << (me.madeAtStart + 1))
#endif

inline found() {
    entries[0].path = ONLY(0);
    entries[0].voters = ONLY(FOUNDERS) - 1;
    me.term = 1; me.role = LEADER;
    makeEntry(MY_VOTERS);
    me.commit = 1; committedByMaker = ONLY(1);
    chosen = 1; chosenInTerm = 1; termsLed = ONLY(1);
    for (i : 0 .. SERVERS - 1) {
        if
        :: i < FOUNDERS -> servers[i].term = 1; servers[i].voted = true; servers[i].log = 1
#ifdef MOVE_FIRST
        :: else -> servers[i].term = 1; servers[i].log = 1 /* A learner that has caught up. */
#else
        :: else -> servers[i].rejoining = true; servers[i].madeAtStart = 1
#endif
        fi
    }
    i = 0
}

active [SERVERS] proctype Replica() {
    byte i, other, sent, e, holders;
    if
    :: d_step { _pid == 0 -> found() }
    :: made > 0
    fi;
end:
    do
    :: atomic { /* Stand, in any later term, after a poll that is taken to have reached everybody. */
        MAY_STAND && me.term < TERMS && me.log > 0 && HAS(MY_VOTERS, _pid) && MAY_BACK(me.log) ->
        select (e : me.term + 1 .. TERMS);
        d_step { printf("%d stands\n", _pid); follow(e); me.role = CANDIDATE; me.sameRun = ONLY(SERVERS) - 1; voteFor(me); e = 0 }
    }
    :: atomic { /* Vote. */
        select (other : 0 .. SERVERS - 1);
        d_step {
            if
            :: servers[other].role == CANDIDATE && HAS(entries[servers[other].log].voters, _pid) &&
                    (servers[other].term > me.term || (servers[other].term == me.term && !me.voted)) &&
                    POSITION(servers[other].log) >= POSITION(me.log) && MAY_BACK(servers[other].log) && !IS_REPLACED_IN(servers[other].log) ->
                follow(servers[other].term);
                voteFor(servers[other])
            :: else
            fi;
            other = 0
        }
    }
    :: d_step { /* Win. */
        me.role == CANDIDATE && (IS_UNANIMOUS || (HAS(me.trusted, _pid) && IS_MAJORITY(me.trusted, MY_VOTERS))) ->
        printf("%d wins term %d with the votes %d\n", _pid, me.term, me.granted);
        assert(!HAS(termsLed, me.term));
        assert(me.term < chosenInTerm || HOLDS(me.log, chosen));
        termsLed = termsLed | ONLY(me.term);
        me.role = LEADER;
        me.sameRun = (IS_UNANIMOUS -> me.sameRun & MY_VOTERS : 0);
        me.trusted = WITNESSES; me.granted = 0
    }
    :: d_step { me.role == LEADER && made < ENTRIES -> makeEntry(MY_VOTERS) }
    :: atomic { /* Add or remove one voter. A leader that has to go hands over first. */
        me.role == LEADER && made < ENTRIES && changes < CHANGES && MAY_CHANGE ->
        select (other : 0 .. SERVERS - 1);
        d_step {
            if
            :: other != _pid && SIZE(MY_VOTERS ^ ONLY(other)) >= FEWEST &&
                    (HAS(MY_VOTERS, other) -> IS_WIDELY_KNOWN(MY_VOTERS ^ ONLY(other)) : MAY_ADD(other)) ->
                changes++; makeEntry(MY_VOTERS ^ ONLY(other))
            :: else
            fi;
            other = 0
        }
    }
    :: atomic { /* Take entries up to e, which a leader sent when its log ended at `sent`. */
        select (sent : 1 .. made);
        select (e : 1 .. sent);
        if
        :: HOLDS(sent, e) && entries[sent].term >= me.term && !(me.role == LEADER && entries[sent].term == me.term) ->
            d_step {
                follow(entries[sent].term);
                me.log = (HOLDS(me.log, e) -> me.log : e);
#ifdef FORMER_VOTERS
                entries[entries[me.log].change].takers = entries[entries[me.log].change].takers | ONLY(_pid);
#endif
                printf("%d takes entry %d in term %d\n", _pid, e, me.term);
                if
                :: IS_REPLACED_IN(me.log) -> restart()
                :: else
                fi;
                if
                :: me.rejoining && e < entries[sent].commitThen ->
                    holders = entries[e].term * 8 + INDEX(entries[sent].commitThen);
                    me.floor = (holders > me.floor -> holders : me.floor)
                :: else
                fi;
                other = SERVERS;
                for (i : 0 .. SERVERS - 1) {
                    other = (servers[i].role == LEADER && servers[i].term == me.term -> i : other)
                }
            };
            if
            :: other < SERVERS && entries[e].term == me.term && e > servers[other].commit ->
                servers[other].acked[_pid] = e;
#ifndef ACKS_COUNT_WHILE_REJOINING
                servers[other].countsFrom[_pid] =
                    (me.rejoining && !HAS(servers[other].sameRun, _pid) -> me.madeAtStart + 1 : 0)
#endif
            :: skip /* The acknowledgement is lost. */
            fi
        :: else
        fi;
        i = 0; other = 0; sent = 0; e = 0; holders = 0
    }
    :: atomic { /* Commit. */
        me.role == LEADER && me.commit < me.log ->
        select (e : me.commit + 1 .. me.log);
        d_step {
            holders = ONLY(_pid);
            for (i : 0 .. SERVERS - 1) {
                holders = holders | (me.acked[i] >= e && me.commit >= me.countsFrom[i] -> ONLY(i) : 0)
            }
            if
            :: entries[e].term == me.term && MAY_COMMIT(holders) && IS_WITNESSED(holders) ->
                printf("%d commits entry %d\n", _pid, e);
                assert(HOLDS(e, chosen) || HOLDS(chosen, e));
                if
                :: !HOLDS(chosen, e) -> chosen = e; chosenInTerm = me.term
                :: else
                fi;
                me.commit = e; me.trusted = 0;
                for (i : 1 .. e) {
                    committedByMaker = committedByMaker | (entries[i].term == me.term -> ONLY(i) : 0)
                }
                for (i : 0 .. SERVERS - 1) { /* What can commit nothing more would only multiply the states. */
                    me.countsFrom[i] = (me.acked[i] > e -> me.countsFrom[i] : 0);
                    me.acked[i] = (me.acked[i] > e -> me.acked[i] : 0)
                }
            :: else
            fi;
            i = 0; e = 0; holders = 0
        }
    }
    :: d_step { /* Be readmitted, on holding a fresh entry that is committed. */
        me.rejoining && (entries[me.log].path & committedByMaker & FRESH_ENTRIES) != 0 ->
        printf("%d is readmitted\n", _pid);
        me.rejoining = false;
        me.incomplete = false;
        me.madeAtStart = 0;
        amnesiacs = amnesiacs & ~ONLY(_pid)
    }
#ifdef DIRECTORY
    :: d_step { /* Tell the directory that a move has settled. */
        me.role == LEADER && me.commit > 0 && entries[me.commit].voters == MY_VOTERS && POSITION(me.commit) > directorysFloor ->
        directorysFloor = POSITION(me.commit)
    }
#endif
    :: d_step { MAY_FAIL && restarts < RESTARTS -> restarts++; restart() }
#if PLANNED
    :: atomic { /* Restart on purpose. */
        restarts < RESTARTS && planned < PLANNED && !me.rejoining ->
        select (other : 1 .. SERVERS - 1);
        d_step {
            restarts++; planned++;
            restart();
            myStop.term = me.term; myStop.voted = me.voted; myStop.log = me.log; myStop.madeThen = made; myStop.onDisk = true;
#ifdef MANY_TRUSTEES
            myStop.trustees = (ONLY(SERVERS) - 1) & ~ONLY(_pid);
#else
            myStop.trustees = ONLY((_pid + other) % SERVERS);
#endif
            other = 0
        }
    }
    :: d_step { /* Restart with a snapshot of the disk that stopped. */
        restarts < RESTARTS && losses < LOSSES && MAY_LOSE && myStop.term > 0 ->
        restarts++; losses++;
        amnesiacs = amnesiacs | ONLY(_pid);
        me.term = myStop.term; me.voted = myStop.voted; me.log = myStop.log; me.floor = 0;
        restart();
        myStop.onDisk = true
    }
    :: atomic { /* Resume. */
        me.rejoining && myStop.onDisk && me.term == myStop.term && me.voted == myStop.voted && me.log == myStop.log ->
        select (other : 0 .. SERVERS - 1);
        d_step {
            if
            :: HAS(myStop.trustees, other) && IS_UNREPLACED_AT(other) ->
                printf("%d resumes\n", _pid);
                myStop.replacedBy = (255 << (myStop.madeThen + 1)) & (ONLY(made + 1) - 1);
#ifndef TOKEN_SERVES_TWICE
                myStop.trustees = myStop.trustees & ~ONLY(other);
#endif
#if defined(MANY_TRUSTEES) || defined(TOKEN_SERVES_TWICE)
                myStop.madeThen = ENTRIES; /* No entry admits a run that has resumed. */
#endif
                me.rejoining = false;
                me.madeAtStart = 0
            :: else
            fi;
            other = 0
        }
    }
#endif
    :: atomic { /* Restart with an old or empty disk. */
        MAY_FAIL && restarts < RESTARTS && losses < LOSSES && MAY_LOSE ->
        select (e : 0 .. me.log);
        d_step {
            if
            :: HOLDS(me.log, e) ->
                restarts++; losses++;
                amnesiacs = amnesiacs | ONLY(_pid);
                me.log = e; me.term = entries[e].term; me.voted = false; me.floor = 0;
                restart()
            :: else
            fi;
            e = 0
        }
    }
    :: atomic { /* Restart with a disk that is empty, or is known to be old. */
        MAY_FAIL && restarts < RESTARTS && noticed < NOTICED ->
        select (e : 0 .. me.log);
        d_step {
            if
            :: HOLDS(me.log, e) ->
                restarts++; noticed++;
                me.log = e; me.term = entries[e].term; me.voted = false; me.floor = 0; me.incomplete = true;
                restart()
            :: else
            fi;
            e = 0
        }
    }
    :: d_step { /* Discard the replica, once its removal is committed. It keeps its term, its vote and a floor. */
        discards < DISCARDS && me.log > 0 && !HAS(entries[chosen].voters, _pid) && entries[made].voters == entries[chosen].voters ->
        discards++;
        me.floor = (POSITION(me.log) > me.floor -> POSITION(me.log) : me.floor);
        me.log = 0;
        restart()
    }
    od
}
