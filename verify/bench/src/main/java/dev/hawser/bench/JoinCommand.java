package dev.hawser.bench;

import dev.hawser.bench.run.Member;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Offers this machine to a crowd. */
@Command(
        name = "join",
        description = {
            "Run this machine's processes in the run with this --run, which another machine directs with --machines.",
            "Each process gets a JVM of its own."
        })
final class JoinCommand implements Callable<Integer> {
    @Mixin
    private final RemoteOptions remote = new RemoteOptions();

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "This machine's, unlike any other.")
    private String name = "";

    @Option(names = "--console-jvm", paramLabel = "OPTION", description = "An option for consoles' JVMs. Repeatable.")
    private List<String> consoleOptions = new ArrayList<>();

    @Option(names = "--service-jvm", paramLabel = "OPTION", description = "An option for services' JVMs. Repeatable.")
    private List<String> serviceOptions = new ArrayList<>();

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() {
        var commandLine = Objects.requireNonNull(spec).commandLine();
        if (remote.addresses == null || remote.assembly == null || remote.run == null) {
            throw new ParameterException(commandLine, "Give --connect, --assembly and --run.");
        }
        Path file = Objects.requireNonNullElse(remote.result, Path.of(remote.run + "-" + name + ".part.json.gz"));
        Member.attend(
                remote.run,
                remote.access(),
                remote.access().through(remote.assembly),
                new Member.Settings(name, consoleOptions, serviceOptions, file),
                new ProgressLog(commandLine.getOut(), 0));
        return 0;
    }
}
