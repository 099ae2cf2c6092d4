package dev.hawser.cli.transfer;

import dev.hawser.cli.common.Futures;
import dev.hawser.client.HawserClient;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.server.host.imports.Batches;
import dev.hawser.server.host.imports.LeftImport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;

@Command(
        name = "discard",
        header = "Delete the shares that an import or a restore has left closed.",
        description =
                "Stop that command first. It takes the admin right on each, and leaves all other shares alone. It refuses those of an import that has changed shares in use.")
public final class DiscardCommand extends ClosedSharesCommand {
    @Override
    void apply(HawserClient hawser, List<ClosedShare> shares) {
        for (LeftImport left : importsOf(hawser, shares)) {
            if (left.giveUpUnlessWhole() == LeftImport.Fate.WHOLE) {
                String name = shares.stream()
                        .filter(share -> share.filler() == left.filler())
                        .findFirst()
                        .orElseThrow()
                        .share()
                        .name();
                throw new IllegalStateException(
                        "The import of '%s' has committed, so applications may have seen the rest of it. Run 'hawser reopen' on it. Nothing was discarded."
                                .formatted(name));
            }
        }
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
