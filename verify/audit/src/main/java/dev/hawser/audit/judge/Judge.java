package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import java.util.List;

/** Judges a record. */
public final class Judge {
    private Judge() {}

    public static Verdict judge(List<Event> events) {
        History history = new History(events);
        Verdict verdict = new Verdict();
        Model model = Replay.judge(history, verdict);
        RealTime.judge(history, model, verdict);
        Outcomes.judge(history, verdict);
        SharedId.judge(history, verdict);
        Views.judge(history, verdict);
        Watchers.judge(history, model, verdict);
        LostGroups.judge(history, verdict);
        Deletions.judge(history, verdict);
        Backups.judge(history, verdict);
        Versions.judge(history, model, verdict);
        Service.judge(history, verdict);
        return verdict;
    }
}
