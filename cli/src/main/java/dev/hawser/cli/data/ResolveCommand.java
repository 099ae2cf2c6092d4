package dev.hawser.cli.data;

import dev.hawser.Hawser;
import dev.hawser.Resolution;
import dev.hawser.TransactionId;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "resolve",
        header = "Find out what became of a transaction.",
        description = "If it has written nothing, this makes sure that it never will.",
        exitCodeListHeading = "%nExit status:%n",
        exitCodeList = {"0:committed", "3:nothing written", "4:expired", "5:still unknown"})
public final class ResolveCommand extends PrintingCommand {
    private static final int COMMITTED = 0;
    private static final int NOTHING_WRITTEN = 3;
    private static final int EXPIRED = 4;
    private static final int UNKNOWN = 5;

    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(paramLabel = "ID", description = "The transaction's id, as the library prints it.")
    private @Nullable String text;

    @Override
    public Integer call() {
        TransactionId id = TransactionId.parse(Objects.requireNonNull(text));
        try (Hawser hawser = cluster.connect()) {
            Resolution resolution = hawser.resolve(id);
            if (resolution instanceof Resolution.Committed committed) {
                return report(COMMITTED, "committed at time " + committed.time());
            }
            if (resolution instanceof Resolution.NothingWritten) {
                return report(
                        NOTHING_WRITTEN, "nothing written: it failed or only read, and can no longer change anything");
            }
            if (resolution instanceof Resolution.Expired) {
                return report(EXPIRED, "expired: it is too old for the cluster to remember, so look at the data");
            }
            return report(UNKNOWN, "unknown: part of the cluster did not answer. See 'hawser status', and ask again");
        }
    }

    private int report(int status, String line) {
        out().println(line);
        return status;
    }
}
