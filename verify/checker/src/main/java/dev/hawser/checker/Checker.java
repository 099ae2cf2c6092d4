package dev.hawser.checker;

import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.Recorder;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Takes a whole history, and then judges it. Time and memory grow about linearly with the history. For one thread.
 *
 * <pre>{@code
 * var checker = new Checker();
 * HistoryFile.replay(folder, checker);
 * Report report = checker.check();
 * }</pre>
 */
public final class Checker implements Recorder {
    private final Findings findings = new Findings();
    private final History history = new History(findings);
    private final long clockErrorNanos;
    private @Nullable Report report;

    /** Makes a checker for processes that share one clock. */
    public Checker() {
        this(Duration.ZERO);
    }

    /** Makes a checker for processes whose clocks may differ by so much. Closer events count as concurrent. */
    public Checker(Duration clockError) {
        this.clockErrorNanos = clockError.toNanos();
    }

    @Override
    public void record(Event event) {
        if (report != null) {
            throw new IllegalStateException("This history has been judged already.");
        }
        history.add(event);
    }

    /** Ends the history, and judges it. */
    public Report check() {
        if (report == null) {
            new OutcomeCheck(history, findings).run();
            history.lists().forEach(ListHistory::index);
            new SnapshotCheck(history, findings, clockErrorNanos).run();
            new CycleCheck(history, findings, clockErrorNanos).run();
            history.watchers().forEach(deliveries -> new WatcherCheck(history, findings).run(deliveries));
            report = summarise();
        }
        return report;
    }

    /** Writes the transactions as a list-append history, in the EDN form that Jepsen's Elle reads. */
    public void writeElle(Writer out) throws IOException {
        new ElleExport(history, out).write();
    }

    private Report summarise() {
        Collection<Transaction> all = history.transactions();
        return new Report(
                findings.explained(),
                findings.count(),
                all.size(),
                all.stream().filter(Transaction::hasCommitted).count(),
                all.stream().filter(Transaction::isUnresolved).count(),
                history.observations().size());
    }
}
