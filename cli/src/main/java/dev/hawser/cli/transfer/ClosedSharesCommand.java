package dev.hawser.cli.transfer;

import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.client.HawserClient;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.server.directory.NamePatterns;
import dev.hawser.server.host.imports.LeftImport;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that does something with the closed shares that match a pattern. */
abstract class ClosedSharesCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(
            paramLabel = "PATTERN",
            description = "The shares, such as yard/007 or 'yard/*'. Only closed ones count.")
    private @Nullable String pattern;

    abstract void apply(HawserClient hawser, List<ClosedShare> shares);

    static List<LeftImport> importsOf(HawserClient hawser, List<ClosedShare> shares) {
        return shares.stream()
                .map(ClosedShare::filler)
                .filter(ClosedShare::isOfAnImport)
                .distinct()
                .map(filler -> new LeftImport(hawser, filler))
                .toList();
    }

    @Override
    public Integer call() {
        String wanted = Objects.requireNonNull(pattern);
        try (var hawser = (HawserClient) cluster.connect()) {
            List<ClosedShare> shares = hawser.closedShares().stream()
                    .filter(closed ->
                            NamePatterns.matches(wanted, closed.share().name()))
                    .toList();
            if (shares.isEmpty()) {
                throw new IllegalArgumentException(
                        "No import or restore has closed a share that matches '%s'. After a recovery, run 'hawser recover reopen'."
                                .formatted(wanted));
            }
            apply(hawser, shares);
        }
        return 0;
    }
}
