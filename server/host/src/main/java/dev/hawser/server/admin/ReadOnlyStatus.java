package dev.hawser.server.admin;

import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.store.GroupReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How far the groups have carried out the last order to refuse writes, or to take them again. A group that has logged the order to refuse
 * and has no prepared attempt commits nothing more, so even the report of a deposed leader stays true.
 *
 * @param awaitedGroups those that have not logged the order, or have no leader to say so, or may still commit what they have prepared
 * @param lastTime once the cluster is read-only and no group is awaited, no commit has a later time, or gets one
 */
public record ReadOnlyStatus(ReadOnly order, List<Integer> awaitedGroups, long lastTime) {
    static ReadOnlyStatus of(ReadOnly order, List<SurveyedGroup> groups) {
        List<Integer> awaited = new ArrayList<>();
        long lastTime = 0;
        for (SurveyedGroup group : groups.subList(Directory.GROUP + 1, groups.size())) {
            GroupReport report = group.leadersReport().orElse(null);
            if (report == null || !report.readOnly().equals(order) || (order.on() && report.hasPrepared())) {
                awaited.add(group.entry.number());
            } else {
                lastTime = Math.max(lastTime, report.last());
            }
        }
        return new ReadOnlyStatus(order, awaited, lastTime);
    }

    /** Tells whether the cluster is read-only or not, as asked, in all its groups. */
    public boolean hasReached(boolean on) {
        return order.on() == on && awaitedGroups.isEmpty();
    }

    Optional<String> problem(List<SurveyedGroup> groups) {
        if (order.on()) {
            return Optional.of("the cluster is read-only%s. 'hawser read-only off' lets it take writes again"
                    .formatted(
                            awaitedGroups.isEmpty()
                                    ? ""
                                    : ", but groups " + awaitedGroups + " have yet to confirm that"));
        }
        List<Integer> refusing = groups.stream()
                .filter(group -> group.leadersReport()
                        .filter(report -> report.readOnly().on())
                        .isPresent())
                .map(group -> group.entry.number())
                .toList();
        return refusing.isEmpty()
                ? Optional.empty()
                : Optional.of("groups " + refusing + " are still read-only. If that lasts, run 'hawser read-only off'");
    }
}
