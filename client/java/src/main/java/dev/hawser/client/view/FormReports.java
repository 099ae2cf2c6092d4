package dev.hawser.client.view;

import dev.hawser.client.connection.Connection;
import dev.hawser.kernel.values.KeyForm;
import dev.hawser.kernel.wire.Section;
import dev.hawser.kernel.wire.ToProcess;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps the {@linkplain LiveShare#metForms forms in use} as the gateway reports them. Shortcuts bring no reports, and nor does a session
 * before it has been narrowed. If it takes one to tell whether a range may be read, the view waits for it.
 */
final class FormReports {
    private record Question(LiveShare share, KeyForm form) {}

    private final Connection connection;
    private final Map<LiveShare, ToProcess.Forms> unapplied = new LinkedHashMap<>();
    private final Set<Question> questions = new LinkedHashSet<>();

    /** The first probe after the view began to wait, or 0. A gateway that has no room to narrow a share answers only that. */
    private long awaitedProbe;

    FormReports(Connection connection) {
        this.connection = connection;
    }

    void onSection(LiveShare share, Section sent) {
        if (share.ranges.hasForms() && connection.speaks(ToProcess.Forms.FIRST_VERSION)) {
            sent.formsInQuestion(share.ranges).forEach(form -> questions.add(new Question(share, form)));
        }
    }

    void onReport(LiveShare share, ToProcess.Forms report) {
        unapplied.put(share, report);
    }

    /** Must be called only for a frame of the main session that ends at the received view, or beyond. */
    void apply(Consumer<LiveShare> onChanged) {
        unapplied.forEach((share, report) -> {
            if (share.standing != LiveShare.Standing.ASIDE && share.meetFormsIn(report)) {
                onChanged.accept(share);
            }
        });
        questions.removeIf(question -> unapplied.containsKey(question.share));
        unapplied.keySet().removeIf(share -> share.standing != LiveShare.Standing.ASIDE);
    }

    /** Hears that a frame has been kept, and which probe it answers. */
    void onFrame(long probe) {
        boolean isOver = awaitedProbe != 0 && probe >= awaitedProbe;
        questions.removeIf(question -> isOver || !question.share.copy().excusesStraysFrom(question.form));
        if (questions.isEmpty()) {
            awaitedProbe = 0;
        } else if (awaitedProbe == 0) {
            awaitedProbe = connection.probes().latest() + 1;
            connection.probeEarly();
        }
    }

    boolean areAwaited() {
        return awaitedProbe != 0;
    }

    void forget(LiveShare share) {
        unapplied.remove(share);
        questions.removeIf(question -> question.share.equals(share));
    }

    void onSessionLost() {
        unapplied.clear();
    }
}
