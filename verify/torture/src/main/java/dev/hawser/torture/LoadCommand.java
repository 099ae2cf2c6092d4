package dev.hawser.torture;

import dev.hawser.rig.Diary;
import dev.hawser.rig.Waits;
import dev.hawser.torture.referee.Clients;
import dev.hawser.torture.referee.Load;
import dev.hawser.torture.referee.Referee;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code torture load} command. */
@Command(
        name = "load",
        description = {
            "Run the clients against a running cluster, to which you do the faults, and record a history.",
            "All clients run on this machine, as the history needs one clock. When the load ends, it waits for the"
                    + " cluster to be whole, resolves every unknown and records the final state. Then run 'check'."
        })
@SuppressWarnings("NullAway.Init")
final class LoadCommand implements Callable<Integer> {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    @Spec
    private CommandSpec spec;

    @Mixin
    private LoadOptions options;

    @Option(
            names = {"-c", "--connect"},
            paramLabel = "ADDRESSES",
            required = true,
            description = "Gateways as host:port, separated by commas. All must be up again in the end.")
    private String addresses;

    @Option(names = "--history", paramLabel = "FOLDER", required = true, description = "A new folder for the history.")
    private Path history;

    @Override
    public Integer call() throws IOException {
        Load load = options.prepare(history);
        var diary = new Diary(load.history(), spec.commandLine().getOut());
        try (var referee = new Referee(() -> addresses, load, diary)) {
            Clients clients = referee.clients();
            clients.start(seat -> addresses);
            diary.note("seed %d: %d clients have started".formatted(load.seed(), load.clients()));
            long startNanos = System.nanoTime();
            while (Waits.since(startNanos).compareTo(options.duration) < 0) {
                Waits.sleep(PROGRESS_INTERVAL);
                diary.note(clients.progress());
            }
            referee.demandRecovery();
            clients.demandCommits();
            referee.finish();
        }
        diary.note("To judge the history: hawser torture check " + history);
        return diary.hasViolation() ? 1 : 0;
    }
}
