package dev.hawser.server.host.port;

import dev.hawser.net.NettyLink;
import dev.hawser.net.NettyLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts what one client's socket has not taken against the port's room for that. A link that gets on goes to the back of the line. */
final class UnsentBytes implements PortQuota.Unread {
    private static final Logger LOG = LoggerFactory.getLogger(UnsentBytes.class);
    static final int UNCOUNTED_BYTES = 4 << 10;
    private static final String REASON = "the gateway has no more room for what its clients have not read";

    private final NettyLoop loop;
    private final NettyLink link;
    private final HeldBytes<PortQuota.Unread> account;
    private long countedBytes;
    private volatile boolean givingWay;

    private UnsentBytes(NettyLoop loop, NettyLink link, HeldBytes<PortQuota.Unread> account) {
        this.loop = loop;
        this.link = link;
        this.account = account;
    }

    static void count(NettyLoop loop, NettyLink link, HeldBytes<PortQuota.Unread> account) {
        link.reportUnsentBytesTo(new UnsentBytes(loop, link, account)::note);
    }

    private void note(long bytes) {
        long dueBytes = bytes > UNCOUNTED_BYTES && !givingWay ? bytes : 0;
        if (dueBytes < countedBytes) {
            account.end(this);
        }
        if (dueBytes > 0 && dueBytes != countedBytes) {
            account.grow(this, link.holder(), dueBytes);
        }
        countedBytes = dueBytes;
    }

    @Override
    public void giveWay() {
        givingWay = true;
        loop.execute(() -> {
            LOG.warn(
                    "Dropped {}: {}. If it is merely slow, raise 'memory' or add gateways.",
                    link.remoteAddress(),
                    REASON);
            link.abort(REASON);
        });
    }
}
