package dev.hawser.cli.setup;

import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.SharePlacement;
import dev.hawser.server.host.Founder;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        header = "Create a cluster.",
        description = "Run it once, for one server, before that server first starts. The cluster's first members are"
                + " that server and its seeds. The others need no init: they start with empty data folders.")
public final class InitCommand extends PrintingCommand {
    @Mixin
    private final ConfigOptions options = new ConfigOptions();

    @Option(names = "--replicas", paramLabel = "N", description = "Copies of everything: 1, 3 or 5.")
    private int replicas = 3;

    @Option(
            names = "--groups",
            paramLabel = "N",
            description = "Data groups. One is fastest, until its leader has too much to do.")
    private int groups = 1;

    @Option(
            names = "--placement",
            paramLabel = "neighbours|spread",
            description = "Keep shares with neighbouring names in one group, or deal all out in turn.")
    private SharePlacement placement = SharePlacement.NEIGHBOURS;

    @Option(names = "--zones", paramLabel = "ID=ZONE", split = ",", description = "The other servers' zones.")
    private @Nullable Map<Integer, String> zones;

    // Off by default, as such a cluster serves nothing until it is restored. It keeps programs that connect early from
    // seeing an empty cluster, or from spoiling the restore; that gain was not measured. Turn it on whenever a backup
    // is to be restored (journal/bugs/resolving-before-the-restore.md).
    @Option(names = "--for-restore", description = "Serve nothing until a backup has been restored into the cluster.")
    private boolean forRestore;

    @Override
    public Integer call() {
        Founding founding = Founder.found(
                options.load(), replicas, groups, placement, Objects.requireNonNullElse(zones, Map.of()), forRestore);
        out().printf(
                        "Created cluster %016x with %d groups of %d replicas. Now run 'hawser server' for each of the servers %s.%n",
                        founding.cluster(),
                        founding.groups(),
                        founding.replicas(),
                        founding.members().stream().map(Member::id).toList());
        return 0;
    }
}
