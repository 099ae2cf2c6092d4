package dev.hawser.cli.setup;

import dev.hawser.server.host.ServerMain;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "server",
        header = "Run one server, until it is told to stop.",
        description = "A server with an empty data folder joins the cluster of its seeds. To create a cluster, run"
                + " 'hawser init' first. SIGTERM makes it hand over its leaderships and end.")
public final class ServerCommand implements Callable<Integer> {
    @Mixin
    private final ConfigOptions config = new ConfigOptions();

    @Override
    public Integer call() throws InterruptedException {
        ServerMain.run(config.load());
        return 0;
    }
}
