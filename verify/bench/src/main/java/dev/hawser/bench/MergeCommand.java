package dev.hawser.bench;

import dev.hawser.bench.run.PartResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Puts the results of a run's parts together. */
@Command(
        name = "merge",
        description = "Merge the result files of all parts of a run, check them, and report as for one machine.")
final class MergeCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The result of each part.")
    private List<Path> files = new ArrayList<>();

    @Mixin
    private final ReportOptions report = new ReportOptions();

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        List<PartResult> parts = new ArrayList<>();
        for (Path file : files) {
            parts.add(PartResult.read(Files.readAllBytes(file)));
        }
        return report.publish(parts, Objects.requireNonNull(spec).commandLine().getOut());
    }
}
