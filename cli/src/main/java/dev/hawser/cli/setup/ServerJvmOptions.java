package dev.hawser.cli.setup;

import dev.hawser.launch.FixedHeap;
import dev.hawser.launch.Jdk;
import dev.hawser.launch.JitOptions;
import dev.hawser.server.host.ServerMain;
import dev.hawser.server.host.config.StartupException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;

/**
 * Prints the JVM options for {@code hawser server} with the given arguments. The launcher runs it first, as the heap that
 * the configuration asks for must be known before the server's JVM starts.
 */
public final class ServerJvmOptions {
    private ServerJvmOptions() {}

    public static void main(String[] arguments) {
        String given = Objects.requireNonNullElse(System.getenv("HAWSER_JAVA_OPTS"), "");
        try {
            System.out.println(String.join(" ", of(List.of(given.split("\\s+", -1)), arguments)));
        } catch (StartupException passing) {
            // If it had passed a moment later, the server would start without its heap.
            System.err.println("hawser: " + passing.getMessage());
            System.exit(ServerMain.TRY_AGAIN);
        }
    }

    /** Returns none if the arguments start no server. The command itself then shows its help, or names the mistakes. */
    static List<String> of(List<String> given, String... arguments) {
        try {
            ConfigOptions options = CommandLine.populateCommand(new ConfigOptions(), arguments);
            List<String> chosen = new ArrayList<>(JitOptions.SMALL_UNITS);
            chosen.addAll(
                    FixedHeap.options(Jdk.newest(), options.load().memory().mib(), given));
            return chosen;
        } catch (CommandLine.ParameterException | StartupException startsNoServer) {
            if (startsNoServer instanceof StartupException startup && startup.mayPass()) {
                throw startup;
            }
            return List.of();
        }
    }
}
