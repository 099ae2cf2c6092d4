package dev.hawser.client.connection;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;

/**
 * Asks another gateway whether it would take a session, while the present one is silent.
 *
 * <p>A short silence alone proves little, as the fault may be the network's or the process's own. A welcome that
 * overtakes the silent gateway shows that moving would help, and a false alarm costs one hello that names no share.
 */
final class Scout implements Link.Listener {
    private final Link link;
    private final Runnable onWelcome;

    Scout(Dialer dialer, String address, ToGateway.Hello hello, Runnable onWelcome) {
        this.onWelcome = onWelcome;
        link = dialer.dial(address, this);
        link.send(hello.encode());
    }

    void recall() {
        link.close();
    }

    @Override
    public void onMessage(byte[] bytes) {
        recall();
        if (ToProcess.read(new ByteReader(bytes)) instanceof ToProcess.Welcome) {
            onWelcome.run();
        }
    }

    @Override
    public void onDrained() {}

    @Override
    public void onClosed(String reason) {}
}
