/*
 * Views across a cut, in which a lane goes on without a majority of the stores.
 *
 * A view has two groups. A lane reaches only group 0, and the other is left out. One call commits in either group and returns, and then
 * a second commits in the other. If the lane serves the call in group 0 without a majority, nothing orders the two, and each gets ANY
 * time above its group's last. Otherwise they are in order, as real-time.pml shows. No cluster clock appears. What is taken as given is
 * that the lane's wait of WARN really lasts longer than the TRUST that a hub puts in an answer.
 * Questions and answers may take any time or be lost, a warning may lapse, and group 0 may get a new leader.
 *
 * The property: no view has the second commit without the first.
 */

#ifndef MOMENTS
#define MOMENTS 4       /* How long the story lasts. */
#endif
#ifndef CHANGES
#define CHANGES 2       /* How often the warning may begin or end. */
#endif
#define TIMES 2
#define TRUST 1
#ifdef WARN_TOO_BRIEFLY
#define WARN TRUST
#else
#define WARN (TRUST + 1)
#endif

byte now = 1;
byte last[2];
bool warned;            /* What group 0 passes on. */
byte since;
byte warnedAt;

byte firstTime, secondTime, secondLoggedAt;

/* The hub's question to each group, and the answer that is on its way. */
mtype = { NONE, ASKED, ANSWERED };
mtype state[2] = NONE;
byte askedAt[2], answerTime[2], answerSince;
bool answerWarned, askedAfterNews[2];

/* What the hub knows. */
byte trustedFrom, heardSince, freshTime[2];
bool hasAnswer, heardWarning, hasFresh[2];

#define ALONE (warned && now >= warnedAt + WARN)

#ifdef GO_ON_IN_SPITE_OF_A_WARNING
#define UNWARNED true
#else
#define UNWARNED (!heardWarning)
#endif
#ifdef TRUST_FOR_EVER
#define TRUSTED hasAnswer
#else
#define TRUSTED (hasAnswer && secondLoggedAt <= trustedFrom + TRUST)
#endif
#ifdef NO_FRESH_ROUND
#define ABOVE_FRESH_ROUND(view) true
#else
#define ABOVE_FRESH_ROUND(view) (hasFresh[0] && hasFresh[1] && view >= freshTime[0] && view >= freshTime[1])
#endif
#ifdef MISS_A_WARNING_THAT_HAS_ENDED
#define IS_NEWS (answerWarned != heardWarning)
#else
#define IS_NEWS (answerSince != heardSince && (heardWarning || !hasAnswer || now > trustedFrom + TRUST))
#endif

inline commit(group, time) {
    time = last[group] + 1;
    if
    :: time < TIMES -> time++
    :: skip
    fi;
    last[group] = time
}

active proctype Calls() {
    if
    :: atomic { commit(0, firstTime) };
end1:   ALONE;
        atomic { secondLoggedAt = now; commit(1, secondTime) }
    :: atomic { commit(1, firstTime) };
        /* Its time is asked for before the warning ends, but it may be logged at any later moment. */
end2:   ALONE;
        atomic { secondLoggedAt = now; commit(0, secondTime) }
    fi
}

active proctype World() {
end:
    do
    :: atomic { now < MOMENTS -> now++ }
    :: atomic { last[0] < TIMES -> last[0]++ }
    :: atomic { last[1] < TIMES -> last[1]++ }
    /* A new leader has no warning, and the lane begins its wait afresh, just as when one has lapsed. */
    :: atomic { since < CHANGES -> since++; warned = !warned; warnedAt = (warned -> now : 0) }
    od
}

inline forget(group) {
    state[group] = NONE; askedAt[group] = 0; answerTime[group] = 0; askedAfterNews[group] = false;
    if
    :: group == 0 -> answerWarned = false; answerSince = 0
    :: else
    fi
}

proctype Questions(bit group) {
end:
    do
    :: atomic { state[group] == NONE -> state[group] = ASKED; askedAt[group] = (group == 0 -> now : 0); askedAfterNews[group] = true }
    :: atomic { state[group] != NONE -> forget(group) }
    :: atomic {
        state[group] == ASKED ->
        state[group] = ANSWERED;
        answerTime[group] = last[group];
        if
        :: group == 0 -> answerWarned = warned; answerSince = since
        :: else
        fi
    }
    :: atomic {
        state[group] == ANSWERED ->
        if
        :: group == 0 ->
            if
            :: IS_NEWS ->
                askedAfterNews[0] = false; askedAfterNews[1] = false;
                hasFresh[0] = false; hasFresh[1] = false; freshTime[0] = 0; freshTime[1] = 0
            :: else
            fi;
            heardWarning = answerWarned; heardSince = answerSince; trustedFrom = askedAt[0]; hasAnswer = true
        :: else
        fi;
        if
        :: askedAfterNews[group] && !hasFresh[group] -> hasFresh[group] = true; freshTime[group] = answerTime[group]
        :: else
        fi;
        forget(group)
    }
    od
}

/* The lowest view with the second commit would do, but a higher one may be the only one that the rules allow. */
active proctype Views() {
    byte view;
    atomic { run Questions(0); run Questions(1) };
end:
    do
    :: atomic {
        secondTime > 0 ->
        select (view : 1 .. TIMES);
        if
        :: view >= secondTime && view <= last[0] && view <= last[1] && UNWARNED && TRUSTED && ABOVE_FRESH_ROUND(view) ->
            assert(view >= firstTime)
        :: else
        fi;
        view = 0
    }
    od
}
