/*
 * Views across a cut, in which a call reads a commit that it shares with a group that is left out.
 *
 * A view has groups 0 and 1. Group 0 prepares an attempt that it shares with a third group, and may learn the decision at any moment or
 * never. A call reads the commit in that third group, and its lane holds the verdict for HOLD. Then a second call commits in group 1, at
 * ANY time above that group's last. No cluster clock appears. What is taken as given is that HOLD really lasts longer than DUE and TRUST
 * together. Questions, answers and announcements may take any time or be lost, the leader may pause, and group 0 may get a new leader.
 * Parking and moves are left out.
 *
 * The property: no view has the second commit without the first.
 */

#ifndef MOMENTS
#define MOMENTS 6       /* How long the story lasts. */
#endif
#define TIMES 3
#define TRUST 1
#define DUE 1
#ifdef HOLD_TOO_BRIEFLY
#define HOLD (DUE + TRUST)
#else
#define HOLD (DUE + TRUST + 1)
#endif

byte now = 1;
byte last[2];
byte preparedAt, proposal, firstTime, secondTime, secondLoggedAt;
bool decided;

/* Group 0's leader. It has a debt while dueAt is not 0. */
byte dueAt, logged, floor;

/* The hub's question to group 0, the answer that is on its way, and what the hub knows. */
mtype = { NONE, ASKED, ANSWERED };
mtype state = NONE;
byte askedAt, answerFloor, trustedFrom, heardFloor;

/* Within one moment, an answer may still precede the debt's falling due. */
#define IS_DUE (dueAt > 0 && now > dueAt)
#define CLOSED (proposal > 0 && !decided && proposal <= last[0] -> proposal - 1 : last[0])

#ifdef IGNORE_THE_FLOOR
#define ABOVE_FLOOR(view) true
#else
#define ABOVE_FLOOR(view) (view >= heardFloor)
#endif
#ifdef TRUST_WHILE_UNDECIDED
#define HAS_FLOOR true
#else
#define HAS_FLOOR (!IS_DUE)
#endif
#ifdef COUNT_LATE_NEWS
#define TAKES_NEWS true
#else
#define TAKES_NEWS (!IS_DUE)
#endif

inline above(time, lowest) {
    time = lowest;
    do
    :: time < TIMES -> time++
    :: break
    od
}

active proctype Calls() {
end1:
    atomic {
        last[0] < TIMES ->
        proposal = last[0] + 1; above(firstTime, proposal);
        preparedAt = now; dueAt = now + DUE
    }
end2:
    atomic {
        now >= preparedAt + HOLD && last[1] < TIMES ->
        above(secondTime, last[1] + 1);
        last[1] = secondTime; secondLoggedAt = now
    }
}

active proctype World() {
end:
    do
    :: atomic { now < MOMENTS -> now++ }
    :: atomic { last[0] < TIMES -> last[0]++ }
    :: atomic { last[1] < TIMES -> last[1]++ }
    :: atomic { proposal > 0 && !decided -> decided = true; last[0] = (firstTime > last[0] -> firstTime : last[0]) }
    :: atomic { logged < last[1] && TAKES_NEWS -> logged++ }
    :: atomic { IS_DUE && decided -> floor = (logged >= firstTime -> floor : firstTime); dueAt = 0 }
    /* A new leader knows nothing, and its debt is due at once. */
    :: atomic {
        proposal > 0 && now > 1 ->
        logged = 0; floor = 0;
#ifdef NEW_LEADER_OWES_NOTHING
        dueAt = 0
#else
        dueAt = 1
#endif
    }
    od
}

active proctype Questions() {
end:
    do
    :: atomic { state == NONE -> state = ASKED; askedAt = now }
    :: atomic { state == ASKED && HAS_FLOOR -> state = ANSWERED; answerFloor = floor }
    :: atomic { state == ANSWERED -> trustedFrom = askedAt; heardFloor = answerFloor }
    :: atomic { state != NONE -> state = NONE; askedAt = 0; answerFloor = 0 }
    od
}

active proctype Views() {
    byte view;
end:
    do
    :: atomic {
        secondTime > 0 && trustedFrom > 0 && secondLoggedAt <= trustedFrom + TRUST ->
        above(view, secondTime);
        assert(view >= firstTime || view > CLOSED || view > last[1] || !ABOVE_FLOOR(view));
        view = 0
    }
    od
}
