package dev.hawser.server.host.http;

import dev.hawser.client.ClientSettings;
import dev.hawser.client.ClientTuning;
import dev.hawser.client.Connector;
import dev.hawser.client.HawserClient;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.net.ClientExecutors;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Connects a client to a lane of the same process, without a socket. The address is that of the caller, for the access log.
 *
 * @param onDismissal is run when the lane ends a session
 */
public record InnerDialer(Loop clientLoop, Loop laneLoop, Function<Link, Link.Listener> acceptor, Runnable onDismissal)
        implements Dialer {
    /** Starts a client, and does not wait for its session. */
    public static HawserClient connect(
            Loop lane,
            Function<Link, Link.Listener> acceptor,
            String address,
            String token,
            Runnable onDismissal,
            BooleanSupplier mayBlock) {
        var settings = new ClientSettings(
                List.of(address),
                HttpApi.DEADLINE,
                HttpApi.DEADLINE,
                () -> token,
                /* tls= */ false,
                /* trustedCertificates= */ null,
                HttpApi.WORKERS,
                HttpApi.WORKERS,
                ClientExecutors.forFolds(),
                /* learnsGateways= */ false,
                /* takesShortcuts= */ false,
                /* operator= */ false,
                ClientTuning.DEFAULT);
        return Connector.start(
                settings, List.of(), loop -> new InnerDialer(loop, lane, acceptor, onDismissal), mayBlock);
    }

    @Override
    public Link dial(String address, Link.Listener listener) {
        var atClient = new End(clientLoop, address, () -> {});
        var atLane = new End(laneLoop, address, onDismissal);
        atClient.other = atLane;
        atLane.other = atClient;
        atClient.listener = listener;
        laneLoop.execute(() -> atLane.listener = acceptor.apply(atLane));
        return atClient;
    }

    /** It needs no limit of its own, as the client serves one request at a time. */
    private static final class End implements Link {
        private final Loop loop;
        private final String address;
        private final Runnable onClose;
        private End other = this;
        private @Nullable Listener listener;
        private boolean closed;

        End(Loop loop, String address, Runnable onClose) {
            this.onClose = onClose;
            this.loop = loop;
            this.address = address;
        }

        private void tell(Consumer<Listener> event) {
            loop.execute(() -> {
                if (!closed && listener != null) {
                    event.accept(listener);
                }
            });
        }

        @Override
        public void send(byte[] message) {
            other.tell(hearer -> hearer.onMessage(message));
        }

        @Override
        public void close() {
            if (!closed) {
                onClose.run();
            }
            closed = true;
            other.tell(hearer -> {
                other.closed = true;
                hearer.onClosed("the other side has closed the connection");
            });
        }

        @Override
        public boolean isCongested() {
            return false;
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public boolean isInner() {
            return true;
        }

        @Override
        public String remoteAddress() {
            return address;
        }
    }
}
