package dev.hawser.cli.recover;

import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.net.channel.Addresses;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.directory.ServerEntry.Standing;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.recovery.LeftHistory;
import dev.hawser.server.recovery.Losses;
import dev.hawser.server.recovery.Rebuild;
import dev.hawser.server.recovery.SealedFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "build",
        header = "Build the new cluster from the sealed folders, and say what may be lost.",
        description =
                "It needs no server, and the memory for all shares. If anything may be lost, it names that, writes nothing"
                        + " and exits with 3.")
final class BuildCommand extends PrintingCommand {
    private static final int LOSS_NOT_ACCEPTED = 3;

    @Parameters(
            paramLabel = "SEALED",
            arity = "1..*",
            description = "All the files that 'hawser recover seal' has written.")
    private @Nullable List<Path> files;

    @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write. It must not exist.")
    private @Nullable Path output;

    @Option(
            names = "--accept-data-loss",
            paramLabel = "GROUP",
            split = ",",
            description =
                    "Go on though these groups may lack commits or history. They must be those that the report names.")
    private @Nullable Set<Integer> accepted;

    @Option(names = "--without", paramLabel = "ID", split = ",", description = "Servers that will not be replaced.")
    private @Nullable List<Integer> dropped;

    @Option(
            names = "--add",
            paramLabel = "ID=ADDRESS",
            split = ",",
            description = "New stores, or new addresses of old servers.")
    private @Nullable Map<Integer, String> added;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "Copies of everything: 1, 3 or 5. By default, as many as before.")
    private @Nullable Integer replicas;

    @Override
    public Integer call() {
        Path path = Objects.requireNonNull(output);
        OutputFile.check(path);
        try (var inputs = new InputFiles();
                var out = new OutputFile(path)) {
            List<SealedFolder> folders = new ArrayList<>();
            for (Path file : Objects.requireNonNull(files)) {
                folders.add(SealedFolder.open(inputs.open(file)));
            }
            var rebuild = new Rebuild(folders, out.archive(), Micros.ofMillis(System.currentTimeMillis()));
            List<Member> members = members(rebuild.directory().layout());
            LeftHistory left = rebuild.historyLeftBy(members);
            out().print(new ReportText(rebuild, left));
            out().flush();
            if (!isAccepted(rebuild.losses(), left)) {
                return LOSS_NOT_ACCEPTED;
            }
            long cluster = new SecureRandom().nextLong(1, Long.MAX_VALUE);
            rebuild.write(cluster, members, replicasOf(rebuild.directory().layout()));
            out.publish();
            out().printf(
                            "%nWrote cluster %s to %s. Run 'hawser recover install' with it on each of these, and then start them all:%n",
                            Directory.nameOf(cluster), path);
            members.forEach(member -> out().printf(
                            "  server %d at %s%s%n",
                            member.id(),
                            member.address(),
                            describe(rebuild.directory().layout().server(member.id()))));
        } catch (IOException failure) {
            throw new IllegalStateException(failure.getMessage(), failure);
        }
        return 0;
    }

    private static String describe(@Nullable ServerEntry old) {
        return switch (old == null ? Standing.ACTIVE : old.standing()) {
            case ACTIVE, REMOVED -> "";
            case DRAINING -> ", which stays drained";
            case LEAVING -> ", which was being removed. It stays drained until you remove or undrain it";
        };
    }

    private boolean isAccepted(Losses losses, LeftHistory left) {
        Set<Integer> groups = new TreeSet<>(losses.groupNumbers());
        groups.addAll(left.groupsOfDroppedServers());
        if (groups.isEmpty() || groups.equals(accepted)) {
            return true;
        }
        out().printf(
                        "%nNothing was written. %s, or accept this loss by adding%n  --accept-data-loss %s%n",
                        losses.isEmpty()
                                ? "Keep those servers, and run 'hawser remove' for them once the new cluster serves"
                                : "Add the sealed folder of any other server that survives. If there is none, restore a backup",
                        groups.stream().map(String::valueOf).collect(Collectors.joining(",")));
        return false;
    }

    private int replicasOf(Layout old) {
        return Objects.requireNonNullElse(replicas, old.replicas());
    }

    private List<Member> members(Layout old) {
        Map<Integer, Member> members = new TreeMap<>();
        old.members().forEach(server -> members.put(server.id(), server.member()));
        for (int id : Objects.requireNonNullElse(dropped, List.<Integer>of())) {
            if (members.remove(id) == null) {
                throw new IllegalArgumentException(
                        "--without names server %d, which the cluster does not have.".formatted(id));
            }
        }
        Objects.requireNonNullElse(added, Map.<Integer, String>of()).forEach((id, address) -> {
            if (id < 1 || id > ServerConfig.MAX_ID) {
                throw new IllegalArgumentException(
                        "A server's id is from 1 to %d, not %d.".formatted(ServerConfig.MAX_ID, id));
            }
            Addresses.parse(address);
            Member known = members.getOrDefault(id, new Member(id, address, true, true, ""));
            members.put(id, new Member(id, address, known.store(), known.gateway(), known.zone()));
        });
        long stores = members.values().stream().filter(Member::store).count();
        if (!Set.of(1, 3, 5).contains(replicasOf(old)) || stores < replicasOf(old)) {
            throw new IllegalArgumentException(
                    "A cluster has 1, 3 or 5 replicas, and at least as many stores. This would have %d replicas and %d stores: see --add and --replicas."
                            .formatted(replicasOf(old), stores));
        }
        return List.copyOf(members.values());
    }
}
