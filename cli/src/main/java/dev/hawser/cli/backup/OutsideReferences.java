package dev.hawser.cli.backup;

import dev.hawser.cli.transfer.Generations;
import dev.hawser.client.raw.ShareIdentity;
import java.util.Locale;

/**
 * What becomes of a live reference to a share that is not restored, if the backup is another cluster's. Each cluster counts generations for
 * itself, so a share of that name and generation may be the same one, or an unrelated one. Only the operator knows.
 */
enum OutsideReferences {
    /** The cluster was restored as a whole from the backup's cluster, so equal generations mean the same share. */
    INHERITED,
    /** As in an import, it leads to the share that has its name, which is created if need be. */
    BY_NAME,
    DEAD;

    /** Tells whether a reference to that share of the backup leads to the one that has its name here. */
    boolean keepsAlive(ShareIdentity target, Generations here) {
        return this == BY_NAME
                || (this == INHERITED && here.exists(target.name()) && here.of(target.name()) == target.generation());
    }

    static IllegalStateException undecided(ShareIdentity target) {
        return new IllegalStateException(
                ("Nothing was restored. The shares refer to '%s', which is not among them, and the backup is not known to be this cluster's."
                                + " Restore that share with them, or give --references: 'inherited' if this cluster is the backup's or was restored"
                                + " from it as a whole, 'by-name' for the shares that have those names here, or 'dead' for none.")
                        .formatted(target.name()));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
