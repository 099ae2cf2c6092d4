package dev.hawser.client.view;

import dev.hawser.client.connection.Connection;
import dev.hawser.kernel.values.KeyForm;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps the {@linkplain LiveShare#metForms forms in use} as the gateway reports them. Shortcuts bring no reports, and nor does a session
 * before it has been narrowed. If it takes one to tell whether a range may be read, the view waits for it. A gateway that has not kept
 * the ranges reports nothing by itself, and is asked.
 */
final class FormReports {
    private record Question(LiveShare share, KeyForm form) {}

    private final Connection connection;
    private final Map<LiveShare, ToProcess.Forms> unapplied = new LinkedHashMap<>();
    private final Set<Question> questions = new LinkedHashSet<>();

    /** They hold only for the frame under way. */
    private final Map<Question, Boolean> answers = new LinkedHashMap<>();

    /** All that has been asked since the view began to wait. It is asked again together, or two busy maps could take turns to hold the view. */
    private final Set<Question> asked = new LinkedHashSet<>();

    /** The probe by whose answer the gateway's word should have come, or 0 if the view does not wait. */
    private long awaitedProbe;

    /** Few processes ever have a form. The others need not load its tables into the cache for each frame. */
    private boolean hasHadAny;

    FormReports(Connection connection) {
        this.connection = connection;
    }

    void onSection(LiveShare share, Section sent) {
        if (share.ranges.hasForms()) {
            hasHadAny = true;
            sent.formsInQuestion(share.ranges).forEach(form -> questions.add(new Question(share, form)));
        }
    }

    void onReport(LiveShare share, ToProcess.Forms report) {
        hasHadAny = true;
        unapplied.put(share, report);
    }

    void onAnswer(LiveShare share, ToProcess.FormUse answer) {
        hasHadAny = true;
        answers.put(new Question(share, answer.form()), answer.isInUse());
    }

    /** Must be called only for a frame of the main session that ends at the received view, or beyond. */
    void apply(Consumer<LiveShare> onChanged) {
        if (!hasHadAny || (unapplied.isEmpty() && answers.isEmpty())) {
            return;
        }
        unapplied.forEach((share, report) -> {
            if (share.standing != LiveShare.Standing.ASIDE && share.meetForms(report.inUse(), report.unused())) {
                onChanged.accept(share);
            }
        });
        questions.removeIf(question -> unapplied.containsKey(question.share));
        unapplied.keySet().removeIf(share -> share.standing != LiveShare.Standing.ASIDE);
        answers.forEach((question, isInUse) -> {
            List<KeyForm> form = List.of(question.form);
            if (question.share.standing != LiveShare.Standing.ASIDE
                    && questions.remove(question)
                    && question.share.meetForms(isInUse ? form : List.of(), isInUse ? List.of() : form)) {
                onChanged.accept(question.share);
            }
        });
    }

    /** Hears that a frame has been kept, and which probe it answers. */
    void onFrame(long probe) {
        if (!hasHadAny) {
            return;
        }
        answers.clear();
        questions.removeIf(question -> !question.share.copy().excusesStraysFrom(question.form));
        if (questions.isEmpty() || questions.stream().allMatch(question -> question.share.unavailable)) {
            awaitedProbe = 0;
            asked.clear();
        } else if (probe >= awaitedProbe) {
            if (awaitedProbe != 0) {
                ask();
            }
            awaitedProbe = connection.probes().latest() + 1;
            connection.probeEarly();
        }
    }

    private void ask() {
        asked.addAll(questions);
        connection.send(new ToGateway.AskForms(asked.stream()
                .map(question -> new ToGateway.AskForms.Sought(question.share.handle.id(), question.form))
                .toList()));
    }

    boolean areAwaited() {
        return awaitedProbe != 0;
    }

    void forget(LiveShare share) {
        unapplied.remove(share);
        for (Set<Question> some : List.of(questions, asked, answers.keySet())) {
            some.removeIf(question -> question.share.equals(share));
        }
    }

    void onSessionLost() {
        unapplied.clear();
        answers.clear();
    }
}
