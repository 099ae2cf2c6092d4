package dev.hawser.server.admin;

import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.placement.Control;
import dev.hawser.server.store.GroupReport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Waits until an order that the directory has recorded holds everywhere. Only a gateway and a data group that have both missed it can go on
 * as before, so it is enough that all groups have it, or all gateways and the groups that are in reach.
 *
 * @param version of the directory that has the order
 * @param obeys tells by a leader's report whether its group has the order
 */
record Reach(Control control, Survey survey, long version, Predicate<GroupReport> obeys) {
    /** Answers then, with the servers' reports, or fails as unavailable. It must be called on the control loop. */
    void await(Answer<Map<Integer, Survey.Reply>> answer) {
        look(control.loop().nowMicros() + control.paths().silence().patienceMicros(), answer);
    }

    private void look(long deadlineMicros, Answer<Map<Integer, Survey.Reply>> answer) {
        Layout layout = Objects.requireNonNull(control.copy().latest()).layout();
        Answer<Map<Integer, Survey.Reply>> judge = answer.after(replies -> {
            List<Integer> gateways = layout.members().stream()
                    .filter(server -> server.member().gateway())
                    .map(ServerEntry::id)
                    .filter(server -> !hasOrder(server, replies))
                    .toList();
            List<SurveyedGroup> groups = layout.groups().stream()
                    .filter(group -> group.number() != Directory.GROUP && !layout.isRetired(group.number()))
                    .map(group -> new SurveyedGroup(group, replies))
                    .filter(group -> group.leadersReport().filter(obeys).isEmpty() || mayElectWithout(group, replies))
                    .toList();
            if (groups.stream()
                    .allMatch(group ->
                            gateways.isEmpty() && group.leadersReport().stream().allMatch(obeys))) {
                answer.accept(replies);
            } else if (control.loop().nowMicros() < deadlineMicros) {
                control.loop().schedule(control.paths().silence().tickMicros(), () -> look(deadlineMicros, answer));
            } else {
                answer.fail(new Problem(
                        Problem.Code.UNAVAILABLE,
                        ("the order is recorded, but gateways %s and groups %s have not confirmed it. If they run and reach each other,"
                                        + " they go on as before until they are back; see 'hawser status'")
                                .formatted(
                                        gateways,
                                        groups.stream()
                                                .map(group -> group.entry.number())
                                                .toList())));
            }
        });
        survey.gather(layout, judge.on(control.loop()));
    }

    /** A leader may have lost its majority without knowing it yet. */
    private boolean mayElectWithout(SurveyedGroup group, Map<Integer, Survey.Reply> replies) {
        return group.entry.holders().stream()
                        .filter(server -> !hasOrder(server, replies))
                        .count()
                > group.entry.wanted().size() / 2;
    }

    private boolean hasOrder(int server, Map<Integer, Survey.Reply> replies) {
        Survey.Reply reply = replies.get(server);
        return reply != null && reply.report().directoryVersion() >= version;
    }
}
