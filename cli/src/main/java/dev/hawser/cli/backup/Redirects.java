package dev.hawser.cli.backup;

import dev.hawser.cli.common.Futures;
import dev.hawser.cli.transfer.Filling;
import dev.hawser.cli.transfer.Generations;
import dev.hawser.cli.transfer.ReferencedShares;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.values.Reference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides where the references of restored shares lead. */
final class Redirects {
    private final Map<ShareIdentity, String> newNames = new LinkedHashMap<>();
    private final Map<ShareIdentity, Long> dead;
    private final Generations generations;

    /** Takes the new names by the shares' positions in the manifest. It changes nothing, and throws if it needs a rule and has none. */
    Redirects(
            Manifest manifest,
            Map<Integer, String> targets,
            Spool spool,
            HawserClient hawser,
            @Nullable OutsideReferences rule) {
        // Only the cluster that has given out a generation is sure not to give it out again.
        Set<ShareIdentity> foreign =
                manifest.history() == hawser.cluster() ? new HashSet<>() : ReferencedShares.referencedIn(spool);
        List<ShareIdentity> outside = new ArrayList<>();
        for (int position = 0; position < manifest.shares().size(); position++) {
            var share = new ShareIdentity(
                    manifest.shares().get(position), manifest.generations().get(position));
            String name = targets.get(position);
            if (name != null) {
                newNames.put(share, name);
                foreign.remove(share);
            } else if (foreign.contains(share)) {
                outside.add(share);
            }
        }
        if (!foreign.isEmpty()
                && manifest.history() == Futures.await(hawser.feeds().history())) {
            // A recovered cluster has another id, and goes on counting.
            foreign.clear();
            outside.clear();
        }
        if (!outside.isEmpty() && rule == null) {
            throw OutsideReferences.undecided(outside.get(0));
        }
        var here = new Generations(
                hawser,
                rule == OutsideReferences.INHERITED
                        ? outside.stream().map(ShareIdentity::name).toList()
                        : List.of(),
                Filling.BY_A_RESTORE);
        for (ShareIdentity share : outside) {
            if (rule != null && rule.keepsAlive(share, here)) {
                newNames.put(share, share.name());
                foreign.remove(share);
            }
        }
        if (Set.copyOf(newNames.values()).size() < newNames.size()) {
            throw new IllegalArgumentException(
                    "--as gives a share the name of another that the restored ones refer to. Choose another name.");
        }
        generations = new Generations(hawser, newNames.values(), Filling.BY_A_RESTORE);
        dead = DeadGenerations.of(foreign);
    }

    /** Returns the shares that must exist before a reference is written. */
    Collection<String> names() {
        return newNames.values();
    }

    Generations generations() {
        return generations;
    }

    Reference redirect(Reference reference) {
        var target = new ShareIdentity(reference.share(), reference.generation());
        String name = newNames.get(target);
        return name != null
                ? new Reference(name, generations.of(name), reference.key())
                : new Reference(reference.share(), dead.getOrDefault(target, reference.generation()), reference.key());
    }
}
