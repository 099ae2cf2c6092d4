package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Found;
import dev.hawser.kernel.values.Values;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Quota;
import dev.hawser.server.directory.ShareEntry;

/** Tells a process which quota its commit has met. A leader's no names only the share. */
final class QuotaDenials {
    private QuotaDenials() {}

    /** A client that does not know of quotas is told that the cluster is full, which asks the same of it. */
    static ToProcess.Denied explained(ToProcess.Denied denied, Catalog catalog, boolean knowsQuotas) {
        Denial denial = denied.denial();
        ShareEntry share = catalog.share(denial.share());
        Quota quota = share == null ? null : catalog.quotas().strictest(share.name(), Quota::bytesEach);
        if (!knowsQuotas) {
            denial = Denial.of(Denial.Reason.CLUSTER_FULL);
        } else if (share != null && quota != null) {
            denial = denial.with(new Found(Values.utf8(
                    "the " + quota.bytesEach() + " bytes that " + quota.title() + " allows '" + share.name() + "'")));
        } else if (share != null) {
            denial = denial.with(new Found(Values.utf8(
                    "the part of the cluster's memory that '" + share.name() + "' may take while it has no quota")));
        }
        return new ToProcess.Denied(denied.id(), denied.attempt(), denied.rank(), denial);
    }
}
