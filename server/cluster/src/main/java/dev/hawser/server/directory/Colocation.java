package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * An operator's word that the shares of some patterns belong in one group.
 *
 * @param group that group. In an order or a backup, 0 leaves the choice to the cluster
 */
public record Colocation(String name, List<String> patterns, int group) {
    private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}._/-]{1,100}");
    private static final int MAX_PATTERNS = 8;

    /** JSON may lack any part. */
    public Colocation {
        name = Objects.toString(name, "");
        patterns = Objects.requireNonNullElse(patterns, List.<String>of()).stream()
                .map(pattern -> Objects.toString(pattern, ""))
                .toList();
    }

    public Colocation in(int other) {
        return new Colocation(name, patterns, other);
    }

    public boolean covers(String share) {
        return patterns.stream().anyMatch(pattern -> NamePatterns.matches(pattern, share));
    }

    boolean overlaps(String other) {
        return patterns.stream().anyMatch(pattern -> NamePatterns.overlap(pattern, other));
    }

    /** Returns the shares that it covers. It looks only at those that begin as a pattern does. */
    List<ShareEntry> coveredIn(Shares shares) {
        return patterns.stream()
                .map(NamePatterns::prefixOf)
                .distinct()
                .flatMap(prefix -> shares.withPrefix(prefix).stream())
                .filter(share -> covers(share.name()))
                .distinct()
                .toList();
    }

    void check() {
        Refusal.unless(
                NAME.matcher(name).matches(),
                "a colocation's name has 1 to 100 letters, digits, dots, hyphens, underscores or slashes");
        Refusal.unless(
                !patterns.isEmpty() && patterns.size() <= MAX_PATTERNS,
                "a colocation has 1 to %d patterns, such as 'north/*'",
                MAX_PATTERNS);
        patterns.forEach(pattern -> Shares.checkName(pattern.replace('*', 'x')));
    }

    public void write(ByteWriter out) {
        out.writeString(name).writeStrings(patterns).writeVarint(group);
    }

    public static Colocation read(ByteReader in) {
        return new Colocation(in.readString(), in.readList(ByteReader::readString), in.readInt());
    }
}
