package dev.hawser.cli.data;

import dev.hawser.Changes;
import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.cli.common.Cells;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "watch",
        header = "Print the objects of some shares as they change, until interrupted or all are deleted.",
        description = "Each line has the cluster time, share, collection, key and JSON, with tabs between. Lines with"
                + " one time are one snapshot's changes: whole commits, merged if they came close together."
                + " In place of JSON a line may say 'deleted', or 'in doubt' while an outage hides the object.")
public final class WatchCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(arity = "1..*", paramLabel = "SHARE", description = "The shares to watch.")
    private @Nullable List<String> names;

    @Option(names = "--all", description = "Begin with every object as it is now.")
    private boolean all;

    @Option(names = "--lines", paramLabel = "N", description = "End once this many lines have been printed.")
    private @Nullable Long maxLines;

    private final BlockingQueue<Runnable> calls = new LinkedBlockingQueue<>();
    private boolean started;
    private boolean closed;
    private boolean allDeleted;
    private long lines;

    @Override
    public Integer call() throws InterruptedException {
        try (Hawser hawser = cluster.connect()) {
            List<Share> shares = hawser.open(Objects.requireNonNull(names));
            // Each subscription has at most one call waiting, which bounds the queue.
            hawser.watch(calls::add, (snapshot, changes) -> print(shares, snapshot, changes));
            hawser.watchState(calls::add, this::print);
            while (!closed && !allDeleted && !out().checkError() && (maxLines == null || lines < maxLines)) {
                calls.take().run();
            }
            return closed ? 1 : 0;
        }
    }

    private void print(List<Share> shares, Snapshot snapshot, Changes changes) {
        if (started || all) {
            for (Share share : shares) {
                if (share.isDeleted() && !snapshot.holds(share.name())) {
                    continue;
                }
                boolean wasUnavailable = changes.before().unavailableShares().contains(share.name());
                if (snapshot.holds(share.name()) == wasUnavailable) {
                    err().println("-- " + Cells.of(share.name()) + (wasUnavailable ? " is back" : " is unavailable"));
                }
                if (!snapshot.holds(share.name())) {
                    continue;
                }
                for (var item : share.inspector().changedItems(snapshot, changes)) {
                    out().println(snapshot.time() + "\t" + Cells.leading(share.name()) + GetCommand.toLine(item));
                    lines++;
                }
            }
        }
        changes.deletedShares().forEach(name -> err().println("-- " + Cells.of(name) + " has been deleted"));
        allDeleted = snapshot.shares().isEmpty() && snapshot.unavailableShares().isEmpty();
        started = true;
    }

    private void print(ConnectionState state) {
        closed = state == ConnectionState.CLOSED;
        err().println("-- " + state.name().toLowerCase(Locale.ROOT));
    }
}
