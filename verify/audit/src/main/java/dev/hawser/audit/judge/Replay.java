package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Occasion;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Replays the commits on the model, and holds every read against it. */
final class Replay {
    private final History history;
    private final Verdict verdict;
    private final Model model = new Model();
    private final Set<String> committedStamps = new HashSet<>();

    private Replay(History history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
    }

    static Model judge(History history, Verdict verdict) {
        Replay replay = new Replay(history, verdict);
        history.commits.forEach(replay::commit);
        history.works.values().forEach(replay::checkRuns);
        history.views.forEach(replay::checkView);
        replay.checkFinalState();
        return replay.model;
    }

    private void commit(Work work) {
        List<Step> steps = work.lastRun().steps();
        committedStamps.add(work.lastRun().stamp());
        List<Model.Mismatch> wrong = model.commit(steps, work.time());
        Supplier<String> evidence = () -> wrong + " in " + work;
        verdict.check(Promise.SERIALIZABLE, wrong.stream().allMatch(m -> Model.isGuarded(m.step())), evidence);
        if (steps.stream().anyMatch(step -> Model.isGuarded(step) && !step.key().equals(Step.TALLY))) {
            verdict.check(Promise.GUARDS, wrong.stream().noneMatch(m -> Model.isGuarded(m.step())), evidence);
        }
    }

    private void checkRuns(Work work) {
        if (!work.committed() && work.writes()) {
            verdict.count(Promise.NO_TRACE);
        }
        for (Event.Ran run : work.runs) {
            checkReads(Promise.SNAPSHOT, run.steps(), run.snapshotTime(), run.stamp(), run);
        }
    }

    private void checkView(Event.Viewed view) {
        checkReads(
                view.occasion() == Occasion.RESTORED ? Promise.BACKUP : Promise.WHOLE_COMMITS,
                view.steps(),
                view.time(),
                "",
                view.client() + " " + view.occasion() + " at " + view.time());
        List<String> containers = new ArrayList<>();
        List<Step> scans = view.steps().stream()
                .filter(step -> step.verb() == Step.Verb.SCAN && step.share() < Step.SHARES)
                .toList();
        for (Step scan : scans) {
            Step.items(scan.text())
                    .forEach(entry -> containers.add(entry.substring(entry.indexOf('=') + 1, entry.indexOf('@'))));
        }
        boolean noneTwice = new HashSet<>(containers).size() == containers.size();
        boolean noneMissing = scans.size() < Step.SHARES || containers.size() == Step.CONTAINERS;
        verdict.check(Promise.ONE_SLOT, noneTwice && noneMissing, view::toString);
    }

    private void checkReads(Promise promise, List<Step> steps, long time, String ownStamp, Object reader) {
        List<Model.Mismatch> wrong = model.read(steps, time);
        Supplier<String> evidence = () -> wrong + " in " + reader;
        verdict.check(promise, wrong.isEmpty(), evidence);
        for (Step step : steps) {
            boolean right = wrong.stream().noneMatch(mismatch -> mismatch.step().equals(step));
            switch (step.verb()) {
                case QUEUE, ORDER, POLL -> verdict.check(Promise.COLLECTIONS, right, evidence);
                case COUNT -> {
                    if (step.key().equals(Step.TALLY)) {
                        verdict.check(Promise.ONCE, right, evidence);
                    }
                }
                default -> {}
            }
            for (String item : Step.items(step.text())) {
                String stamp = item.substring(item.indexOf('@') + 1);
                boolean traced = !item.contains("@") || stamp.equals(ownStamp) || committedStamps.contains(stamp);
                verdict.require(Promise.NO_TRACE, traced, () -> item + " never committed, and was read in " + reader);
            }
        }
    }

    private void checkFinalState() {
        List<Event.Viewed> finals = history.views.stream()
                .filter(view -> view.occasion() == Occasion.FINAL)
                .toList();
        verdict.require(Promise.NEVER_LOST, !finals.isEmpty(), () -> "The final state could not be read.");
        for (Event.Viewed view : finals) {
            List<Model.Mismatch> wrong = model.read(view.steps(), Long.MAX_VALUE);
            verdict.require(
                    Promise.NEVER_LOST,
                    wrong.isEmpty()
                            && view.doubted().isEmpty()
                            && view.unavailable().isEmpty(),
                    () -> wrong + " through " + view.client() + ", in doubt " + view.doubted() + ", unavailable "
                            + view.unavailable());
        }
        history.commits.stream()
                .filter(work -> work.writes() && work.told() == Result.COMMITTED)
                .forEach(work -> verdict.count(Promise.NEVER_LOST));
    }
}
