package dev.hawser.demo;

import dev.hawser.bench.driver.Progress;
import dev.hawser.bench.report.Report;
import dev.hawser.bench.report.Summary;
import dev.hawser.bench.run.Audience;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;

/** Tells the demo's story: what is being done, a bar for each second's commits, and the verdict. */
final class Narrator implements Audience {
    private static final int COMMITS_PER_MARK = 4;
    private static final int MAX_MARKS = 60;
    private static final List<String> PROMISES_KEPT = List.of(
            "  ok  every container was in exactly one slot, in {sampledViews} sampled views and at the end",
            "  ok  no process saw its view go backwards",
            "  ok  no confirmed commit is missing, and no other was applied",
            "  ok  all {comparedCopies} live copies of the shares ended equal to the servers'");

    private final PrintWriter out;
    private long commits;

    Narrator(PrintWriter out) {
        this.out = out;
    }

    @Override
    public synchronized void onNews(String sentence) {
        out.println("> " + sentence);
        out.flush();
    }

    @Override
    public synchronized void onSecond(int second, Progress progress) {
        commits += progress.confirmed();
        String bar = "#".repeat((int) Math.min(MAX_MARKS, progress.confirmed() / COMMITS_PER_MARK));
        String failed = progress.unfinished() == 0 ? "" : "  (" + progress.unfinished() + " refused or unknown)";
        out.printf(Locale.ROOT, "  %3d s %5d commits  %s%s%n", second, progress.confirmed(), bar, failed);
        out.flush();
    }

    synchronized void giveVerdict(Report report) {
        var summary = new Summary(report);
        out.println();
        summary.printClasses(out);
        out.println();
        if (report.isClean()) {
            PROMISES_KEPT.forEach(promise -> summary.fill(promise).ifPresent(out::println));
        } else {
            summary.printViolations(out);
        }
        out.println();
        String verdict = report.isClean() ? "PASSED" : "FAILED";
        summary.fill(": " + String.format(Locale.ROOT, "%,d", commits) + " commits and {violations} violations."
                        + " The longest stall, failover included, was {longestStallMs} ms.")
                .ifPresent(details -> out.println(verdict + details));
        out.flush();
    }
}
