package dev.hawser.audit.judge;

import dev.hawser.audit.record.Step;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks that a save on condition of a version commits only if the object is as it was shown, and is not turned down for nothing. */
final class Versions {
    private Versions() {}

    static void judge(History history, Model model, Verdict verdict) {
        List<Work> saves = history.works.values().stream()
                .filter(work -> !work.runs.isEmpty() && guardOf(work).isPresent())
                .toList();
        Map<String, List<Work>> saved = saves.stream()
                .filter(Work::committed)
                .collect(Collectors.groupingBy(
                        save -> Model.objectOf(guardOf(save).orElseThrow())));
        for (Work save : saves) {
            Step guard = guardOf(save).orElseThrow();
            String object = Model.objectOf(guard);
            if (save.committed()) {
                verdict.check(
                        Promise.VERSIONS, model.valueAt(object, save.time() - 1).equals(guard.text()), save::toString);
            } else if (save.ending().equals("ABORTED GUARD_FAILED")) {
                long snapshotTime = save.lastRun().snapshotTime();
                boolean mayHaveDiffered = !model.valueAt(object, snapshotTime).equals(guard.text())
                        || saved.getOrDefault(object, List.of()).stream()
                                .anyMatch(rival -> rival.time() > snapshotTime
                                        && rival.lastRun().nanos() < save.endNanos());
                verdict.check(Promise.VERSIONS, mayHaveDiffered, () -> "Nothing had changed: " + save);
            }
        }
    }

    private static Optional<Step> guardOf(Work work) {
        return work.lastRun().steps().stream()
                .filter(step -> step.verb() == Step.Verb.ONLY_IF)
                .findFirst();
    }
}
