package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Quota;
import dev.hawser.server.directory.Quotas;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds identities to the rates of their quotas, over all the lanes of a gateway. Each attempt is paid for with the time that its rate allows
 * it, and an identity may run a second ahead of the clock. So one that has been idle can send a burst, or one commit of any size.
 */
public final class Rates {
    private static final double MICROS_PER_SECOND = 1e6;
    private static final int LEAST_PRUNED = 1_024;

    private static final class Account {
        double commitsPaidUntilMicros = Double.NEGATIVE_INFINITY;
        double bytesPaidUntilMicros = Double.NEGATIVE_INFINITY;
    }

    private final Catalog catalog;
    private final Map<String, Account> accounts = new HashMap<>();
    private Quotas accountedBy = Quotas.NONE;
    private int pruneAt = LEAST_PRUNED;

    public Rates(Catalog catalog) {
        this.catalog = catalog;
    }

    /** One session's view of its quotas, which spares an identity that has none the lock. */
    final class OfSession {
        private final String subject;
        private final Loop loop;
        private Quotas known = Quotas.NONE;
        private @Nullable Quota ofCommits;
        private @Nullable Quota ofBytes;

        OfSession(String subject, Loop loop) {
            this.subject = subject;
            this.loop = loop;
        }

        /** Pays for an attempt, or returns why it must be refused. */
        @SuppressWarnings("ReferenceEquality") // An equal copy costs only a look-up.
        @Nullable
        Problem tryPay(int bytes) {
            Quotas latest = catalog.quotas();
            if (latest != known) {
                known = latest;
                ofCommits = latest.strictest(subject, Quota::commitsPerSecond);
                ofBytes = latest.strictest(subject, Quota::bytesPerSecond);
                forgiveDebtsIfChanged(latest);
            }
            return ofCommits == null && ofBytes == null ? null : pay(this, bytes, loop.nowMicros());
        }
    }

    /** A debt from a tiny rate would outlast the order that raises it. */
    private synchronized void forgiveDebtsIfChanged(Quotas latest) {
        if (!latest.equals(accountedBy)) {
            accountedBy = latest;
            accounts.clear();
        }
    }

    private synchronized @Nullable Problem pay(OfSession payer, int bytes, long nowMicros) {
        if (accounts.size() >= pruneAt) {
            accounts.values()
                    .removeIf(idle -> Math.max(idle.commitsPaidUntilMicros, idle.bytesPaidUntilMicros) < nowMicros);
            pruneAt = Math.max(LEAST_PRUNED, 2 * accounts.size());
        }
        Account account = accounts.computeIfAbsent(payer.subject, unused -> new Account());
        Quota ofCommits = payer.ofCommits;
        Quota ofBytes = payer.ofBytes;
        if (ofCommits != null && account.commitsPaidUntilMicros >= nowMicros + MICROS_PER_SECOND) {
            return exceeded(ofCommits, ofCommits.commitsPerSecond(), "commits");
        } else if (ofBytes != null && account.bytesPaidUntilMicros >= nowMicros + MICROS_PER_SECOND) {
            return exceeded(ofBytes, ofBytes.bytesPerSecond(), "bytes");
        }
        if (ofCommits != null) {
            account.commitsPaidUntilMicros = Math.max(account.commitsPaidUntilMicros, (double) nowMicros)
                    + MICROS_PER_SECOND / (double) ofCommits.commitsPerSecond();
        }
        if (ofBytes != null) {
            account.bytesPaidUntilMicros = Math.max(account.bytesPaidUntilMicros, (double) nowMicros)
                    + MICROS_PER_SECOND * bytes / (double) ofBytes.bytesPerSecond();
        }
        return null;
    }

    private static Problem exceeded(Quota quota, long rate, String unit) {
        return new Problem(Problem.Code.OVERLOADED, quota.title() + " allows " + rate + " " + unit + " a second");
    }
}
