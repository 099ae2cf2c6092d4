package dev.hawser.cli.admin;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/** Tells whoever follows an old runbook what to do instead. */
@Command(name = "force-rejoin", hidden = true)
public final class ForceRejoinCommand implements Runnable {
    @Unmatched
    List<String> ignored = new ArrayList<>();

    @Override
    public void run() {
        throw new IllegalArgumentException(
                "'force-rejoin' has been removed, and nothing was changed. Start every server that still has its disk. If a"
                        + " group stays stopped, stop all servers and follow 'hawser recover --help'.");
    }
}
