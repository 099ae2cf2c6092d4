package dev.hawser.cli.transfer;

import dev.hawser.cli.common.Futures;
import dev.hawser.client.HawserClient;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.ClosedShare;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;

@Command(
        name = "discard",
        header = "Delete the shares that an import or a restore has left closed.",
        description = "Stop that command first. It takes the admin right on each, and leaves all other shares alone.")
public final class DiscardCommand extends ClosedSharesCommand {
    @Override
    void apply(HawserClient hawser, List<ClosedShare> shares) {
        for (List<ClosedShare> batch : Batches.of(shares)) {
            // One that has been reopened since may have commits of applications.
            Set<ClosedShare> stillClosed = new HashSet<>(hawser.closedShares());
            List<ListedShare> doomed = batch.stream()
                    .filter(stillClosed::contains)
                    .map(ClosedShare::share)
                    .toList();
            doomed.stream()
                    .map(share -> hawser.deleteAsync(share.name(), share.id()))
                    .toList()
                    .forEach(Futures::await);
            doomed.forEach(share -> out().println("Deleted '" + share.name() + "'."));
        }
    }
}
