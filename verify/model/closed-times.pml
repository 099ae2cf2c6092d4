/*
 * Closed times, with pledges, across changes of leader.
 *
 * One group has one share. Raft is taken as given: there is one log, and only the newest leader's batches enter it, in
 * order. A deposed leader is never told, so it goes on pledging. There are no clocks. A leader may choose ANY stamp that
 * is not below its pledges, and ANY proposal or commit time above `last`, so the result holds for every policy.
 *
 * The property: a hub is never fed an entry at or below a time that it has already taken as closed.
 */

#ifndef LEADERS
#define LEADERS 2       /* How many lead, one after another. */
#endif
#ifndef BATCHES
#define BATCHES 2       /* How long the log may grow. */
#endif
#ifndef TIMES
#define TIMES 4         /* The highest time that anybody chooses. */
#endif
#define REACH 2         /* How far beyond the applied `last` a pledge may go. */
#define NONE 255

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The log, and the group's state after each batch. */
byte length;
byte last[BATCHES + 1];
byte proposal[BATCHES + 1] = NONE;  /* Of the undecided attempt that writes the share. */
byte entry[BATCHES + 1] = NONE;     /* The time of the entry that the batch made in the share's log. */

/* What may be said to be closed at an index, if no later batch is stamped below the time. */
#ifdef CLOSE_PAST_A_PREPARED_WRITER
#define CLOSED(index, time) MAX(last[index], time)
#else
#define CLOSED(index, time) MIN(MAX(last[index], time), proposal[index] - 1)
#endif

byte elected;           /* How many leaders there have been. */
#define IS_NEWEST (_pid == elected - 1)

/* The hub may be any way behind the log, so a pledge that reaches it at once stands for one that arrives late too. */
byte hubIndex;
byte hubClosed;         /* The highest that it has been told, as a view never goes back. */

inline chooseFrom(lowest, choice) {
    choice = lowest;
    do
    :: choice < TIMES -> choice++
    :: break
    od
}

/* Adds a batch with one command, or none, to the log. */
inline append(stamp) {
    length++;
    last[length] = MAX(last[length - 1], stamp);
    proposal[length] = proposal[length - 1];
    if
    :: skip
    :: /* An attempt commits at once: on this group alone, or as the last voter, at the others' proposal. */
        chooseFrom(last[length] + 1, time);
        entry[length] = time;
        last[length] = time
    :: proposal[length] == NONE ->
#ifdef PROPOSE_AT_LAST
        chooseFrom(last[length], time);
#else
        chooseFrom(last[length] + 1, time);
#endif
        proposal[length] = time
    :: proposal[length] != NONE ->
        /* It commits at the highest of all groups' proposals. */
        chooseFrom(proposal[length], time);
        entry[length] = time;
        last[length] = MAX(last[length], time);
        proposal[length] = NONE
    :: proposal[length] != NONE ->
        proposal[length] = NONE
    fi;
    time = 0
}

active [LEADERS] proctype Leader() {
    byte applied;       /* How much of the log it has applied. */
    byte lowestStamp;   /* No batch that it has yet to propose is stamped below this. */
    byte flights;       /* How many batches it has proposed and not applied. */
    byte stamps[2];     /* Their stamps, oldest first. */
    byte logged;        /* How many of those are in the log. */
    byte time;

end:
    atomic {
        elected == _pid ->
        /* Whatever its predecessor had in flight has by now entered the log, or never will. */
        elected++;
        applied = length;
#if defined(SUCCESSOR_IGNORES_PLEDGES)
        lowestStamp = 0
#elif defined(SUCCESSOR_STARTS_BEFORE_APPLYING)
        lowestStamp = last[MAX(length, 1) - 1] + REACH
#else
        lowestStamp = (_pid == 0 -> 0 : last[applied] + REACH)
#endif
    };
endLeading:
    do
    :: atomic { /* Propose. A deposed leader could too, but that would only hold its pledges back. */
        IS_NEWEST && flights < 2 && applied + flights < BATCHES ->
        chooseFrom(lowestStamp, stamps[flights]);
        flights++
    }
    :: atomic { /* Raft commits. */
        IS_NEWEST && logged < flights ->
        append(stamps[logged]);
        logged++
    }
    :: atomic { /* Apply. */
        logged > 0 ->
        applied++; logged--; flights--;
        stamps[0] = stamps[1]; stamps[1] = 0
    }
    :: atomic { /* Pledge. */
#ifdef HUB_TAKES_A_PLEDGE_EARLY
        hubIndex <= applied ->
#else
        hubIndex == applied ->
#endif
        chooseFrom(0, time);
#ifndef PLEDGE_WITHOUT_LIMIT
        time = MIN(time, last[applied] + REACH);
#endif
#ifndef PLEDGE_PAST_A_FLIGHT
        time = (flights > 0 -> MIN(time, stamps[0]) : time);
#endif
#ifndef STAMP_BELOW_A_PLEDGE
        lowestStamp = MAX(lowestStamp, time);
#endif
        hubClosed = MAX(hubClosed, CLOSED(applied, time));
        time = 0
    }
    od
}

active proctype Hub() {
end:
    do
    :: d_step {
        hubIndex < length ->
        hubIndex++;
        assert(entry[hubIndex] > hubClosed);
        entry[hubIndex] = NONE; /* Forgetting it saves states. */
        hubClosed = MAX(hubClosed, CLOSED(hubIndex, 0))
    }
    od
}
