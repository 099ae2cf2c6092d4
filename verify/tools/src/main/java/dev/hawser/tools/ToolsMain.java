package dev.hawser.tools;

import dev.hawser.audit.AuditCommand;
import dev.hawser.bench.BenchCommand;
import dev.hawser.cli.HawserCommand;
import dev.hawser.demo.DemoCommand;
import dev.hawser.simulation.SimulateCommand;
import dev.hawser.torture.TortureCommand;

/** The {@code hawser} command as the launcher runs it from a clone, or from the archive of the tools. */
public final class ToolsMain {
    private ToolsMain() {}

    public static void main(String[] arguments) {
        HawserCommand.runAndExit(
                arguments,
                BenchCommand.class,
                DemoCommand.class,
                SimulateCommand.class,
                TortureCommand.class,
                AuditCommand.class);
    }
}
