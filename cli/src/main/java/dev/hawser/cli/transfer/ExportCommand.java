package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        header = "Print some shares as lines of JSON that lose no type, for 'hawser import'.",
        description =
                "All are of one moment, which has every commit that was confirmed before the start. It needs room for the data in TMPDIR.")
public final class ExportCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(paramLabel = "PATTERN", description = "The shares, such as yard/A or 'yard/*'.")
    private @Nullable String pattern;

    @Override
    public Integer call() {
        String wanted = Objects.requireNonNull(pattern);
        try (Hawser hawser = cluster.builder().deadline(Export.PATIENCE).connect()) {
            new Export(out()).write(hawser, wanted, cluster.isOperator());
        }
        return 0;
    }
}
