/*
 * A time keeper that starts while a group is down, and so can learn the time only from the other keepers.
 *
 * The KEEPERS are dealt out to GROUPS groups of three replicas, which share no store. A majority of them has been told a time. Since
 * then each has run on, is away, or has restarted on a sound disk or an old one. At most one disk in each group is old. One that has
 * run on, or has caught up since, has the time if it was told. RoundsModel has the rounds that are under way meanwhile.
 *
 * The properties: a keeper that begins to count has heard the time. And it does begin if no more than SPARE keepers are away, or,
 * with SPARE_GROUP, only those of one group.
 */

#ifndef KEEPERS
#define KEEPERS 12
#endif
#ifndef GROUPS
#define GROUPS 4
#endif
#ifndef SPARE
#define SPARE 0
#endif

#define MIN(a, b) ((a) < (b) -> (a) : (b))

byte told, away, restarted;
byte groupsHeard, groupsHarmed;
bool hasHeardTheTime;

active proctype Start() {
    byte group, keeper, forgetful;
    bool isTold, hasOldDisk, isHeard, isHarmed, counts;

    for (group : 0 .. GROUPS - 1) {
        keeper = group;
        do
        :: keeper >= KEEPERS -> break
        :: else ->
            atomic {
                if
                :: isTold = true; told++
                :: skip
                fi;
                if
                :: away++; isHarmed = true
                :: isHeard = true; hasHeardTheTime = hasHeardTheTime || isTold
                :: isHeard = true; restarted++; hasHeardTheTime = hasHeardTheTime || isTold
                :: !hasOldDisk -> isHeard = true; restarted++; hasOldDisk = true
                fi;
                isTold = false;
                keeper = keeper + GROUPS
            }
        od;
        atomic {
            groupsHeard = groupsHeard + isHeard;
            groupsHarmed = groupsHarmed + isHarmed;
            isHeard = false;
            isHarmed = false;
            hasOldDisk = false
        }
    }

#if defined(ONLY_A_MINORITY_IS_OLD)
    forgetful = MIN(MIN(restarted, groupsHeard), (KEEPERS - 1) / 2);
#elif defined(ONE_DISK_IS_OLD)
    forgetful = MIN(restarted, 1);
#elif defined(ABSENT_GROUPS_HAVE_OLD_DISKS)
    forgetful = MIN(restarted, GROUPS);
#else
    forgetful = MIN(restarted, groupsHeard);
#endif
    counts = 2 * (away + forgetful) <= KEEPERS;

    assert(!(counts && 2 * told > KEEPERS) || hasHeardTheTime);
#if SPARE > 0
    assert(counts || away > SPARE);
#endif
#ifdef SPARE_GROUP
    assert(counts || groupsHarmed > 1)
#endif
}
