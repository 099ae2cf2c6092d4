package dev.hawser.torture;

import dev.hawser.launch.Folders;
import dev.hawser.rig.Diary;
import dev.hawser.torture.referee.Load;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code torture} command. */
@Command(
        name = "torture",
        description = {
            "Kill, freeze, cut off and wipe real servers and clients under load, and check what the clients saw.",
            "After each round of faults, every unknown must resolve and every client commit again. Exits with 1 on a"
                    + " violation, and then keeps the history and the servers' logs."
        },
        subcommands = {LoadCommand.class, CheckCommand.class})
@SuppressWarnings("NullAway.Init")
public final class TortureCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private LoadOptions options;

    @Mixin
    private Judge judge;

    @Option(names = "--replicas", paramLabel = "3|5", description = "How many replicas each group has.")
    private int replicas = 3;

    @Option(
            names = "--servers",
            paramLabel = "N",
            description = "How many servers there are. Without it: as many as replicas.")
    private @Nullable Integer servers;

    @Option(
            names = "--groups",
            paramLabel = "N",
            description =
                    "How many data groups there are. Without it: one for an even seed without --changes, and else two for each server.")
    private @Nullable Integer groups;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description =
                    "Deal the servers out to zones, at least as many as replicas, and lose a whole zone now and then.")
    private int zones;

    // Off by default, as it wants more servers and a longer run. It checks an operator's changes amid faults; how many
    // more bugs it finds was not measured. Turn it on after a change to membership or placement, and for a release
    // (journal/runs/0.2.0/operator-drill.md).
    @Option(
            names = "--changes",
            description = "Add, drain, replace, remove and restart servers, and add groups, with and without faults.")
    private boolean changes;

    @Option(
            names = "--keep",
            paramLabel = "FOLDER",
            description = "Work in this folder, and keep it even if all is well.")
    private @Nullable Path keep;

    @Override
    public Integer call() throws IOException {
        int serverCount = servers == null ? replicas : servers;
        if ((replicas != 3 && replicas != 5) || serverCount < replicas) {
            throw new IllegalArgumentException("--replicas must be 3 or 5, and --servers at least as many");
        }
        if (zones != 0 && (zones < replicas || zones > serverCount)) {
            throw new IllegalArgumentException("--zones must be at least --replicas, and at most --servers");
        }
        if (changes && groups != null) {
            throw new IllegalArgumentException("--changes needs groups for every server, so leave --groups out");
        }
        PrintWriter out = spec.commandLine().getOut();
        Path folder = keep == null ? Folders.createTemporary() : keep;
        Load load = options.prepare(folder.resolve("history"));
        var diary = new Diary(load.history(), out);
        diary.note("seed %d: %d servers, %d replicas and %d clients in %s"
                .formatted(load.seed(), serverCount, replicas, load.clients(), folder));
        if (zones != 0 && 2 * ((serverCount + zones - 1) / zones) >= serverCount) {
            throw new IllegalArgumentException(
                    "--zones must leave a majority of the servers when any one zone is lost");
        }
        int groupCount = groups != null ? groups : load.seed() % 2 == 0 && !changes ? 1 : 2 * serverCount;
        var shape = new LocalRun.Shape(serverCount, replicas, groupCount, zones, changes);
        new LocalRun(folder.resolve("cluster"), shape, options.duration, load, diary).perform();
        boolean clean = judge.acquits(load.history(), out);
        if (clean && keep == null) {
            Folders.delete(folder);
        }
        return clean ? 0 : 1;
    }
}
