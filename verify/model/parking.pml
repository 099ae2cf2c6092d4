/*
 * Parking: an undecided attempt becomes a doubt, so that its shares can close time past it.
 *
 * One attempt writes a key in one share of each group. A rival writes the same key in the first group alone. Each group
 * votes, parks and decides whenever it likes, and its `last` may rise at any moment, which stands for other commits and
 * for pledges (see closed-times.pml). A proposal is ANY time above `last`. One process opens and closes the shares, and
 * gets frames of entries, or catch-ups that name no commits.
 *
 * The properties:
 *  - no entry is made at or below its share's closed time;
 *  - a view that is shown has the commit in all its shares or in none, and as its time says, apart from doubts;
 *  - the key's writes are in the order of their commit times;
 *  - a group that has decided leaves no doubt behind, which could hold views back for ever.
 */

#ifndef GROUPS
#define GROUPS 2
#endif
#ifndef TIMES
#define TIMES 5         /* The highest time that anybody chooses. */
#endif
#define NEVER 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype = { UNASKED, PREPARED, PARKED, DECIDED };

mtype stage[GROUPS] = UNASKED;
byte last[GROUPS];
byte earliest[GROUPS];          /* Its proposal, or the commit's time once it has noted that. */

/* The attempt's entries in each share's log, by their times. */
byte doubtAt[GROUPS] = NEVER;
byte settledAt[GROUPS] = NEVER; /* This one lifts any doubt, and makes the write if the attempt commits. */
bool written[GROUPS];

/* The votes. The attempt has committed exactly when all are yes, at the highest proposal. */
byte yeses;
byte highestProposal;
bool denied;
#define COMMITTED (yeses == GROUPS)

byte rivalAt;

#define CLOSED(g) (stage[g] == PREPARED && earliest[g] <= last[g] -> earliest[g] - 1 : last[g])
#define IN_DOUBT(g, time) (doubtAt[g] <= time && time < settledAt[g])
#define HAS_WRITE(g, time) (written[g] && settledAt[g] <= time)

inline makeEntry(entry, time) {
    assert(time > closedBefore);
    entry = time
}

active [GROUPS] proctype Group() {
    byte closedBefore;
end:
    do
    :: d_step { last[_pid] < TIMES -> last[_pid]++ }
    :: atomic { /* Vote yes. */
        stage[_pid] == UNASKED ->
        earliest[_pid] = last[_pid] + 1;
        do
        :: earliest[_pid] < TIMES -> earliest[_pid]++
        :: break
        od;
        highestProposal = MAX(highestProposal, earliest[_pid]);
        yeses++;
        stage[_pid] = PREPARED
    }
    :: d_step { stage[_pid] == UNASKED -> denied = true; stage[_pid] = DECIDED }
    :: d_step { stage[_pid] == PREPARED && COMMITTED -> earliest[_pid] = highestProposal }
    :: d_step { /* Park. */
        stage[_pid] == PREPARED ->
        closedBefore = CLOSED(_pid);
#ifdef DOUBT_AT_THE_PRESENT
        earliest[_pid] = MAX(earliest[_pid], last[_pid] + 1);
#endif
#ifndef PARK_WITHOUT_A_DOUBT
        makeEntry(doubtAt[_pid], earliest[_pid]);
#endif
        last[_pid] = MAX(last[_pid], earliest[_pid]);
        stage[_pid] = PARKED;
        closedBefore = 0
    }
    :: d_step { /* Commit. */
        (stage[_pid] == PREPARED || stage[_pid] == PARKED) && COMMITTED ->
        closedBefore = CLOSED(_pid);
        assert(_pid != 0 || rivalAt < highestProposal);
#ifndef COMMIT_KEEPS_LAST
        last[_pid] = MAX(last[_pid], highestProposal);
#endif
        if
#ifndef SETTLE_AT_THE_TRUE_TIME
        :: stage[_pid] == PARKED -> last[_pid]++; makeEntry(settledAt[_pid], last[_pid])
#endif
        :: else -> makeEntry(settledAt[_pid], highestProposal)
        fi;
        written[_pid] = true;
        stage[_pid] = DECIDED;
        closedBefore = 0
    }
    :: d_step { stage[_pid] == PREPARED && denied -> stage[_pid] = DECIDED }
    :: d_step {
#ifdef PARKED_ATTEMPT_EXPIRES
        stage[_pid] == PARKED ->
#else
        stage[_pid] == PARKED && denied ->
#endif
#ifndef ABORT_LEAVES_THE_DOUBT
        last[_pid]++;
        settledAt[_pid] = last[_pid];
#endif
        stage[_pid] = DECIDED
    }
    :: d_step { /* The rival commits, unless a mark is in its way. */
#ifdef PARKING_DROPS_MARKS
        _pid == 0 && rivalAt == 0 && stage[0] != PREPARED ->
#else
        _pid == 0 && rivalAt == 0 && stage[0] != PREPARED && stage[0] != PARKED ->
#endif
        last[0]++;
        rivalAt = last[0];
        assert(!written[0] || rivalAt > highestProposal)
    }
    od
}

byte view;                      /* The time of the last frame, whether or not the process shows it. */
bool open[GROUPS];
bool arrivedInPart;             /* An entry has brought the commit while a share has it in doubt. */
bool perhapsArrived;            /* A catch-up came while a share has it in doubt. */

/* Counts the open shares, those that have the doubt, and those that have the write. */
inline takeStock() {
    opened = 0; doubts = 0; writes = 0;
    for (g : 0 .. GROUPS - 1) {
        opened = opened + open[g];
        doubts = doubts + (open[g] && IN_DOUBT(g, view));
        writes = writes + (open[g] && HAS_WRITE(g, view))
    }
    arrivedInPart = arrivedInPart && doubts > 0;
    perhapsArrived = perhapsArrived && doubts > 0
}

inline showUnlessHeldBack() {
    if
    :: arrivedInPart || (perhapsArrived && doubts < opened) -> skip
    :: else ->
        assert(writes == 0 || writes == opened);
        assert(writes == 0 || (COMMITTED && highestProposal <= view));
        assert(!(COMMITTED && highestProposal <= view) || writes + doubts == opened)
    fi;
    for (g : 0 .. GROUPS - 1) {
        assert(!(stage[g] == DECIDED && IN_DOUBT(g, last[g])))
    }
    g = 0; opened = 0; doubts = 0; writes = 0
}

active proctype Process() {
    byte g, opened, doubts, writes, writesBefore, limit;
    bool catchUp;
    do
    :: atomic { /* A frame, with which more shares may join. */
        d_step { takeStock(); writesBefore = writes; limit = NEVER };
        if
        :: catchUp = false
        :: catchUp = true
        fi;
        for (g : 0 .. GROUPS - 1) {
            if
            :: catchUp && CLOSED(g) >= view -> open[g] = true
            :: skip
            fi;
            limit = (open[g] && CLOSED(g) < limit -> CLOSED(g) : limit)
        }
        do
        :: limit != NEVER && view < limit -> view++
        :: break
        od;
        d_step {
            takeStock();
#ifndef SHOW_AFTER_A_CATCH_UP
            perhapsArrived = perhapsArrived || (catchUp && doubts > 0);
#endif
#ifndef SHOW_A_HALF_SETTLED_VIEW
            arrivedInPart = arrivedInPart || (!catchUp && doubts > 0 && writes > writesBefore);
#endif
            showUnlessHeldBack();
            writesBefore = 0; limit = 0; catchUp = false
        }
    }
    :: atomic { /* Close a share. */
        select (g : 0 .. GROUPS - 1);
        d_step { open[g] = false; takeStock(); showUnlessHeldBack() }
    }
    od
}
