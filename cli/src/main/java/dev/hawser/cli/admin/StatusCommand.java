package dev.hawser.cli.admin;

import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.ShareListing;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        header = "Show what the cluster is doing, and what needs attention.",
        description = "It asks every server, and works even when no group has a majority.",
        exitCodeListHeading = "%nExit status:%n",
        exitCodeList = {
            "0:no problems",
            "1:the cluster could not be asked, or --wait ran out",
            "3:something needs attention"
        })
public final class StatusCommand extends PrintingCommand {
    private static final int NEEDS_ATTENTION = 3;

    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description =
                    "First wait, for at most so long, until all servers are ready and all replicas and leaders are in their places.")
    private int waitSeconds;

    @Option(
            names = "--shares",
            arity = "0..1",
            fallbackValue = "",
            paramLabel = "PREFIX",
            description =
                    "Show instead which group and leader hold each share, or each whose name starts so. This needs the directory.")
    private @Nullable String sharePrefix;

    @Override
    public Integer call() {
        if (sharePrefix != null) {
            return printShares(sharePrefix);
        }
        Instant deadline = Instant.now().plusSeconds(waitSeconds);
        Consumer<String> progress = doing -> err().println("Waiting: " + doing);
        try (var operator = new Operator(cluster, Duration.ofSeconds(waitSeconds), progress)) {
            // Asking once more after the wait could meet a passing election, and fail a script that had waited well.
            ClusterStatus status = waitSeconds > 0
                    ? operator.await(ClusterStatus::allInPlace, Duration.between(Instant.now(), deadline), progress)
                    : operator.status();
            out().print(json ? Json.write(status) + "\n" : StatusText.of(status));
            out().flush();
            return status.problems().isEmpty() ? 0 : NEEDS_ATTENTION;
        }
    }

    private int printShares(String prefix) {
        try (var operator = new Operator(cluster)) {
            ShareListing listing = operator.shares(prefix);
            var table = new Table("SHARE", "GROUP", "LEADER", "");
            for (ShareListing.Item share : listing.shares()) {
                table.add(
                        share.name(),
                        share.group(),
                        share.leader() == 0 ? "-" : share.leader(),
                        share.deleting() ? "being deleted" : "");
            }
            out().print(json ? Json.write(listing) + "\n" : table.toString().stripLeading());
            out().flush();
            return 0;
        }
    }
}
