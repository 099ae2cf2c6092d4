package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All quotas of a cluster. Every one that covers a name holds for it, so the strictest counts.
 *
 * <p>No answer rests on them. The directory keeps to the numbers of shares, and leaders and gateways to the rest, by their copies of it.
 */
public record Quotas(List<Quota> all) {
    public static final Quotas NONE = new Quotas(List.of());
    public static final int FIRST_VERSION = 11;

    private static final int MAX_COUNT = 256;

    /** Returns the strictest quota that covers the name and has this limit, or null. */
    public @Nullable Quota strictest(String name, ToLongFunction<Quota> limit) {
        return all.stream()
                .filter(quota -> limit.applyAsLong(quota) > 0 && quota.covers(name))
                .min(Comparator.comparingLong(limit))
                .orElse(null);
    }

    public boolean limitAnySize() {
        return all.stream().anyMatch(quota -> quota.bytesEach() > 0);
    }

    /** Adds one, or replaces its namesake. */
    Quotas with(Quota wanted) {
        wanted.check();
        List<Quota> next = Stream.concat(othersThan(wanted), Stream.of(wanted)).toList();
        Refusal.unless(
                next.size() <= MAX_COUNT, "a cluster has at most %d quotas; drop one, or use patterns", MAX_COUNT);
        return new Quotas(next);
    }

    Quotas without(Quota named) {
        List<Quota> next = othersThan(named).toList();
        Refusal.unless(next.size() < all.size(), "%s does not exist; see 'hawser quota list'", named.title());
        return new Quotas(next);
    }

    private Stream<Quota> othersThan(Quota named) {
        return all.stream().filter(quota -> !quota.isNamesakeOf(named));
    }

    /** Refuses to create those of the shares that are missing, if that would make too many of some pattern. */
    void admit(List<String> names, Shares present) {
        for (Quota quota : all) {
            long added = quota.shares() == 0
                    ? 0
                    : names.stream()
                            .distinct()
                            .filter(name -> quota.covers(name) && present.get(name) == null)
                            .count();
            if (added > 0) {
                long count = present.withPrefix(NamePatterns.prefixOf(quota.pattern())).stream()
                        .filter(share -> quota.covers(share.name()))
                        .count();
                Refusal.unless(
                        count + added <= quota.shares(),
                        "%s allows %d shares, and there are %d; delete some, or have it raised",
                        quota.title(),
                        quota.shares(),
                        count);
            }
        }
    }

    public void write(ByteWriter out) {
        out.writeList(all, Quota::write);
    }

    public static Quotas read(ByteReader in) {
        return new Quotas(in.readList(Quota::read));
    }
}
