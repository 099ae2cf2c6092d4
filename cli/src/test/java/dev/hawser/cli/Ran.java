package dev.hawser.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/** A run of the hawser command in this process, with all that it printed. */
public record Ran(int exitStatus, String output) {
    public static Ran hawser(Object... arguments) {
        var output = new StringWriter();
        var writer = new PrintWriter(output, true);
        int exitStatus = HawserCommand.commandLine()
                .setDefaultValueProvider(Ran::patientTimeout)
                .setOut(writer)
                .setErr(writer)
                .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        return new Ran(exitStatus, output.toString());
    }

    /** Restores some shares, and lets applications use them. */
    static String restoreAndReopen(String addresses, Object... arguments) {
        String told = hawser(Stream.concat(Stream.of("restore", "-c", addresses), Stream.of(arguments))
                        .toArray())
                .succeeded();
        hawser("reopen", "-c", addresses, "*").succeeded();
        return told;
    }

    /** A busy machine must fail no test, so one that waits for a command to give up names a timeout of its own. */
    private static @Nullable String patientTimeout(ArgSpec argument) {
        return argument instanceof OptionSpec option && option.longestName().equals("--timeout") ? "60" : null;
    }

    /** Returns the output, of a run that must have succeeded. */
    public String succeeded() {
        assertThat(exitStatus).as(output).isZero();
        return output;
    }

    String failed() {
        assertThat(exitStatus).as(output).isNotZero();
        return output;
    }
}
