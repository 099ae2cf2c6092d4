package dev.hawser.server.host;

import dev.hawser.net.NettyLoop;
import dev.hawser.server.host.monitor.LiveMeters;
import dev.hawser.server.shadow.Shadow;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a store's shadow. A failure ends only this thread: all followers play the same traffic, so a bug would otherwise stop a majority. */
final class ShadowThread implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShadowThread.class);

    private final NettyLoop loop;
    private boolean hasFailed;

    ShadowThread(String name) {
        loop = new NettyLoop(name, this::onFailure);
        loop.execute(() -> MutingLogProvider.setMuted(true));
    }

    Shadow.Sandbox sandbox() {
        return new Shadow.Sandbox(loop, new LiveMeters());
    }

    private void onFailure(Throwable failure) {
        if (!hasFailed) {
            hasFailed = true;
            MutingLogProvider.setMuted(false);
            LOG.warn(
                    "The shadow has failed, so this server may be slow for some seconds when it next takes the lead",
                    failure);
            MutingLogProvider.setMuted(true);
            close();
        }
    }

    @Override
    public void close() {
        loop.close();
    }
}
