/*
 * A share that moves from one group to another, and back.
 *
 * Raft is taken as given, so each step of a group is atomic and durable, and a change of leader only repeats a step or leaves
 * one out. A group's `last` may rise at any moment, which stands for its stamps and pledges (closed-times.pml has those).
 * The share has two keys. Attempt 0 reads key 1 and writes key 0, and attempt 1 writes key 1 blindly. Either may also touch some
 * third group, and is then prepared. Any number of copies of an attempt may arrive, at any later moment.
 *
 * The properties:
 *   - An attempt is applied at most once, and never if it was denied.
 *   - The group that serves the share has every commit.
 *   - The order of the commits' times is a serial order.
 *   - No commit gets a time that the hub has already taken as closed.
 *   - A view that has passed a round's answer holds every commit that was confirmed before the round began.
 */

#ifndef MOVES
#define MOVES 1         /* Move m takes the share to group m % 2. */
#endif
#ifndef TIMES
#define TIMES 3         /* The highest time that anybody chooses. */
#endif
#define NEVER 255

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define AT(g, k) (2 * (g) + (k))

mtype = { HERE, ARRIVING, GONE, PREPARED, DENIED, COMMITTED }

/* The groups. */
byte last[2];
mtype place[2] = GONE;
byte move[2];           /* The move that `place` speaks of. */
byte written[4];        /* For each group and key, the time of its write, or 0. */
mtype vote[4];          /* For each group and attempt. */
byte through[2];        /* The arriving copy is right for each key that has not been written since this time. */
byte sealedAt[MOVES + 2] = NEVER;

/* The attempts. */
bool sent[2];
bit named[2];
byte snapshot;          /* Of attempt 0. */
byte proposal[2];
byte committedAt[2];
bool wasDenied[2];

/* The hub, and one round. */
byte hubMove;
byte hubClosed;
bool inRound;
byte confirmed;
byte answer[2] = NEVER;

#define HELD(g, a) (vote[AT(g, a)] == PREPARED -> proposal[a] - 1 : NEVER)
#define CLOSED(g) MIN(last[g], MIN(HELD(g, 0), HELD(g, 1)))
#define NONE_PREPARED(g) (vote[AT(g, 0)] != PREPARED && vote[AT(g, 1)] != PREPARED)
#ifdef SERVE_WHILE_ARRIVING
#define SERVES(g) (place[g] != GONE)
#else
#define SERVES(g) (place[g] == HERE)
#endif

inline commit(g, a, time) {
    assert(committedAt[a] == 0 && !wasDenied[a]);
    assert(time > hubClosed);
    committedAt[a] = time;
    written[AT(g, a)] = time;
    last[g] = MAX(last[g], time);
    vote[AT(g, a)] = COMMITTED;
    /* Attempt 0 has read key 1, so that is not written between its snapshot and its commit. */
    assert(committedAt[0] == 0 || committedAt[1] <= snapshot || committedAt[1] > committedAt[0])
}

inline deny(g, a) {
    assert(committedAt[a] == 0);
    vote[AT(g, a)] = DENIED;
    wasDenied[a] = true
}

active [2] proctype Group() {
    bit g = _pid;
    bit a;
    place[g] = (g == 0 -> HERE : GONE);
end:
    do
    :: d_step { last[g] < TIMES -> last[g]++ }
    :: atomic { /* A copy of an attempt arrives. */
        if :: a = 0 :: a = 1 fi;
        if
#ifdef GATEWAY_CHOOSES_THE_GROUP
        :: sent[a] && vote[AT(g, a)] == 0 ->
#else
        :: sent[a] && vote[AT(g, a)] == 0 && named[a] == g ->
#endif
            if
            :: SERVES(g) && NONE_PREPARED(g) && (a == 1 || (snapshot <= last[g] && written[AT(g, 1)] <= snapshot)) ->
                assert(written[AT(g, 0)] == committedAt[0] && written[AT(g, 1)] == committedAt[1]);
                if
                :: commit(g, a, last[g] + 1)
                :: vote[AT(g, a)] = PREPARED; proposal[a] = last[g] + 1
                fi
            :: deny(g, a) /* A no may always be logged. */
            fi
        :: vote[AT(g, a)] == PREPARED ->
            if
            :: commit(g, a, proposal[a])
            :: commit(g, a, proposal[a] + 1) /* The third group has proposed more. */
            :: deny(g, a)
            fi;
            proposal[a] = 0
        :: else
        fi;
        a = 0
    }
    :: d_step { /* The directory has asked for the next move, since the last has ended. */
        place[g] == GONE && place[1 - g] == HERE && move[1 - g] < MOVES ->
        place[g] = ARRIVING; move[g] = move[1 - g] + 1;
        through[g] = 0; written[AT(g, 0)] = 0; written[AT(g, 1)] = 0
    }
    :: d_step { /* A pass copies what was written since the last one. */
        place[g] == ARRIVING ->
        written[AT(g, 0)] = (written[AT(1 - g, 0)] > through[g] -> written[AT(1 - g, 0)] : written[AT(g, 0)]);
        written[AT(g, 1)] = (written[AT(1 - g, 1)] > through[g] -> written[AT(1 - g, 1)] : written[AT(g, 1)]);
        if
        :: place[1 - g] == GONE ->
#ifndef ARRIVAL_KEEPS_LAST
            last[g] = MAX(last[g], sealedAt[move[g]]);
#endif
            place[g] = HERE; through[g] = 0
        :: else ->
#ifdef PASS_REACHES_LAST
            through[g] = last[1 - g]
#else
            through[g] = CLOSED(1 - g)
#endif
        fi
    }
    :: d_step { /* The seal. */
#ifdef SEAL_WITH_A_PREPARED_ATTEMPT
        place[g] == HERE && place[1 - g] == ARRIVING ->
#else
        place[g] == HERE && place[1 - g] == ARRIVING && NONE_PREPARED(g) ->
#endif
        place[g] = GONE; move[g] = move[1 - g];
#ifdef SEAL_AT_THE_LAST_WRITE
        sealedAt[move[g]] = MAX(written[AT(g, 0)], written[AT(g, 1)]);
#else
        sealedAt[move[g]] = last[g];
#endif
#ifndef SEAL_KEEPS_LAST
        last[g]++
#endif
    }
    :: d_step { inRound && answer[g] == NEVER && NONE_PREPARED(g) -> answer[g] = last[g] }
    od
}

/* A process may have heard of any placement, and has any view that the hub has closed. */
active proctype Process() {
end:
    do
    :: atomic {
        !sent[0] -> sent[0] = true;
        if :: named[0] = 0 :: named[0] = 1 fi;
        if :: snapshot = 0 :: snapshot = hubClosed fi
    }
    :: atomic { !sent[1] -> sent[1] = true; if :: named[1] = 0 :: named[1] = 1 fi }
    od
}

#define HUB_GROUP (hubMove % 2)
#ifdef VIEW_PASSES_A_ROUND_BELOW_THE_SEAL
#define LOWEST_PASSING answer[HUB_GROUP]
#else
#define LOWEST_PASSING MAX(answer[HUB_GROUP], (hubMove == 0 -> 0 : sealedAt[hubMove]))
#endif

active proctype Hub() {
end:
    do
#ifdef HUB_CLOSES_PAST_THE_SEAL
    :: d_step { hubClosed = MAX(hubClosed, CLOSED(HUB_GROUP)) }
#else
    :: d_step { hubClosed = MAX(hubClosed, MIN(CLOSED(HUB_GROUP), sealedAt[hubMove + 1])) }
#endif
    :: d_step { /* It reads the seal in the feed, and follows the other group, whether or not the share has arrived there. */
        sealedAt[hubMove + 1] != NEVER -> hubMove++; hubClosed = MAX(hubClosed, sealedAt[hubMove])
    }
    :: d_step { !inRound -> inRound = true; confirmed = MAX(committedAt[0], committedAt[1]) }
    :: d_step { LOWEST_PASSING <= hubClosed -> assert(LOWEST_PASSING >= confirmed) }
    od
}
