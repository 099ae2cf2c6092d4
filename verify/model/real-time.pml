/*
 * The order of commit times against real time, with stores that restart.
 *
 * Each call goes through a gateway of its own. There are no clocks: a store's may stand still or leap, and a group may give an
 * attempt ANY time above the one that the attempt names. So groups need no model, and the result holds for lagging, new and deposed
 * leaders, for new groups and for shares that move. An outcome that is learned by a resend or by `resolve` is told to the stores in
 * the same way, by whichever gateway. Views are prefixes of the order of times, as closed-times.pml shows.
 *
 * The property: a call that begins after another has been confirmed gets a later time.
 */

#ifndef STORES
#define STORES 3
#endif
#ifndef CALLS
#define CALLS 2
#endif
#ifndef TIMES
#define TIMES 3         /* The highest time that anybody chooses. */
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define REACH 1         /* How far beyond its saved time a store may promise. */

#define MAX(a, b) ((a) > (b) -> (a) : (b))

#if defined(GIVE_UP_ON_STORES)
#define ENOUGH(answers) (answers > 0)
#elif defined(HALF_IS_ENOUGH)
#define ENOUGH(answers) (2 * answers >= STORES)
#else
#define ENOUGH(answers) (2 * answers > STORES)
#endif

byte clock[STORES];
byte saved[STORES];
byte promisedBefore[STORES];
byte restarts;
byte confirmed;         /* The highest time of any call that has returned. */

#ifdef ANSWER_AT_ONCE_AFTER_A_START
#define HAS_CAUGHT_UP(store) true
#else
#define HAS_CAUGHT_UP(store) (clock[store] >= promisedBefore[store])
#endif
#ifdef PROMISE_WITHOUT_SAVING
#define MAY_PROMISE(store, time) true
#else
#define MAY_PROMISE(store, time) (time <= saved[store] + REACH)
#endif

/* Questions reach the stores one by one, in any order, and any may be lost or repeated. */
inline round() {
    do
    :: ENOUGH(answers) -> break
    :: atomic {
        select (store : 0 .. STORES - 1);
        clock[store] = MAX(clock[store], telling);
        if
        :: !(answered & (1 << store)) && HAS_CAUGHT_UP(store) && MAY_PROMISE(store, telling) ->
            answered = answered | (1 << store);
            answers++;
            learned = MAX(learned, clock[store])
        :: skip
        fi;
        store = 0
    }
    od;
    atomic { answered = 0; answers = 0 }
}

active [CALLS] proctype Call() {
    byte before;        /* What had been confirmed when it began. Only the property knows this. */
    byte telling, learned, answered, answers, store;

#ifdef JOIN_A_ROUND_UNDER_WAY
    round();
    before = confirmed;
#else
    before = confirmed;
#ifndef NO_ROUND_BEFORE_SENDING
    round();
#endif
#endif

end:
    atomic {
        learned < TIMES ->
#ifdef LEADER_IGNORES_THE_TIME
        telling = 1;
#else
        telling = learned + 1;
#endif
        do
        :: telling < TIMES -> telling++
        :: break
        od;
        assert(telling > before);
        before = 0;
        learned = 0
    };

#ifndef NO_ROUND_BEFORE_CONFIRMING
    round();
#endif
    atomic { confirmed = MAX(confirmed, telling); telling = 0; learned = 0 }
}

active proctype Stores() {
    byte store;
end:
    do
    :: atomic {
        select (store : 0 .. STORES - 1);
        if
        :: clock[store] < TIMES -> clock[store]++
        :: saved[store] = clock[store]
        :: restarts < RESTARTS ->
            restarts++;
            clock[store] = saved[store];
            promisedBefore[store] = saved[store] + REACH
        fi;
        store = 0
    }
    od
}
