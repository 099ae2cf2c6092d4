package dev.hawser.torture;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code torture check} command. */
@Command(name = "check", description = "Judge a recorded history. It exits with 1 on a violation.")
@SuppressWarnings("NullAway.Init")
final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private Judge judge;

    @Parameters(paramLabel = "FOLDER", description = "The folder with the .history files.")
    private Path history;

    @Override
    public Integer call() throws IOException {
        if (!Files.isDirectory(history)) {
            throw new IllegalArgumentException(history + " is not a folder. Name the one that holds the history.");
        }
        return judge.acquits(history, spec.commandLine().getOut()) ? 0 : 1;
    }
}
