package dev.hawser.bench;

import dev.hawser.bench.report.Event;
import dev.hawser.bench.report.Report;
import dev.hawser.bench.report.Summary;
import dev.hawser.bench.run.PartResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the report of a whole run goes. */
final class ReportOptions {
    @Option(names = "--json", paramLabel = "FILE", description = "Also write all figures to this file.")
    private @Nullable Path jsonFile;

    @Option(
            names = "--events",
            paramLabel = "FILE",
            description = "Report the recovery from these, which came during --then. Each line has a time in seconds of"
                    + " the epoch, and a name.")
    private @Nullable Path eventsFile;

    /** Merges the parts, reports, and returns the exit status. */
    int publish(List<PartResult> parts, PrintWriter out) throws IOException {
        List<Event> events = eventsFile == null ? List.of() : Event.parse(Files.readAllLines(eventsFile));
        var report = new Report(PartResult.merge(parts), events);
        report.putParts(parts);
        new Summary(report).print(out);
        if (jsonFile != null) {
            Files.writeString(jsonFile, report.toJsonText());
        }
        return report.isClean() ? 0 : 1;
    }
}
