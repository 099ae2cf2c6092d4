package dev.hawser.torture;

import dev.hawser.checker.Checker;
import dev.hawser.checker.Report;
import dev.hawser.checker.history.Event;
import dev.hawser.checker.history.HistoryFile;
import dev.hawser.rig.Diary;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Judges a history, with the options of every command that does. */
final class Judge {
    @Option(
            names = "--elle",
            paramLabel = "FILE",
            description = "Also write the history in the EDN form that Jepsen's Elle reads.")
    private @Nullable Path elle;

    /** Prints the verdict, and returns whether the run kept every promise. */
    boolean acquits(Path history, PrintWriter out) throws IOException {
        var checker = new Checker();
        var settled = new AtomicBoolean();
        HistoryFile.replay(history, event -> {
            settled.compareAndSet(false, event instanceof Event.Settled);
            checker.record(event);
        });
        Report report = checker.check();
        if (elle != null) {
            try (Writer edn = Files.newBufferedWriter(elle)) {
                checker.writeElle(edn);
            }
        }
        List<String> violations = new ArrayList<>(Diary.violationsIn(history));
        if (!settled.get() || report.committed() == 0) {
            violations.add("the history has no commits or no final state, so it cannot show that nothing was lost");
        }
        if (report.unresolved() > 0) {
            violations.add(report.unresolved() + " transactions have no known outcome");
        }
        out.println(report);
        violations.forEach(violation -> out.println("VIOLATION: " + violation));
        boolean clean = report.isClean() && violations.isEmpty();
        out.println(clean ? "No violation." : "FAILED. The history is in " + history);
        out.flush();
        return clean;
    }
}
