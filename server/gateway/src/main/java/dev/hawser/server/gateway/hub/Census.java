package dev.hawser.server.gateway.hub;

import java.util.Collection;

/**
 * What a hub holds at one moment. It is taken in each tick, and so visits each share only once.
 *
 * @param applicationsBytes the part of the bases that applications hold, and not only an operator's tool
 * @param idleBytes the part that nobody holds
 * @param arrivingBytes the copies that have come in part, with the entries that wait for them
 * @param closedInAllGroups the lowest closed time of the groups in use
 */
@SuppressWarnings("ArrayRecordComponent")
record Census(
        long baseBytes,
        long applicationsBytes,
        long idleBytes,
        long arrivingBytes,
        long[] tailSizes,
        long closedInAllGroups) {

    static Census of(Collection<FollowedGroup> groups) {
        long[] tailSizes = new long
                [groups.stream().mapToInt(group -> group.shares().size()).sum()];
        int count = 0;
        long bases = 0;
        long applications = 0;
        long idle = 0;
        long arriving = 0;
        long closed = Long.MAX_VALUE;
        for (FollowedGroup group : groups) {
            arriving += group.arrivingBytes();
            closed =
                    group.isInUse() ? Math.min(closed, group.progress().closed().lowest()) : closed;
            for (HeldShare share : group.shares()) {
                long bytes = share.baseBytes();
                bases += bytes;
                applications += share.tap().isHeldByApplications() ? bytes : 0;
                idle += share.tap().isHeld() ? 0 : bytes;
                arriving += share.earlyBytes();
                tailSizes[count++] = share.entryBytes() + share.bridgeBytes();
            }
        }
        return new Census(bases, applications, idle, arriving, tailSizes, closed);
    }
}
