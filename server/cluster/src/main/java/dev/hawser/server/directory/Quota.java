package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * An operator's limits on the shares or the identities whose names match a pattern. A limit of 0 is none.
 *
 * @param isOfSubjects whether the pattern is of identities, which have the two rates. Shares have the other two limits
 * @param bytesEach how much of a store's heap the objects of each share may take
 * @param commitsPerSecond how many attempts each identity may send to each gateway
 */
public record Quota(
        String pattern, boolean isOfSubjects, long bytesEach, long shares, long commitsPerSecond, long bytesPerSecond) {
    private static final int MAX_PATTERN_CHARS = 200;

    /** JSON may lack any part. */
    public Quota {
        pattern = Objects.toString(pattern, "");
    }

    public static Quota ofShares(String pattern, long bytesEach, long shares) {
        return new Quota(pattern, false, bytesEach, shares, 0, 0);
    }

    public static Quota ofSubjects(String pattern, long commitsPerSecond, long bytesPerSecond) {
        return new Quota(pattern, true, 0, 0, commitsPerSecond, bytesPerSecond);
    }

    boolean covers(String name) {
        return NamePatterns.matches(pattern, name);
    }

    boolean isNamesakeOf(Quota other) {
        return isOfSubjects == other.isOfSubjects && pattern.equals(other.pattern);
    }

    /** Returns what messages call it. */
    public String title() {
        return (isOfSubjects ? "the quota on the subject '%s'" : "the quota on '%s'").formatted(pattern);
    }

    void check() {
        Refusal.unless(
                !pattern.isEmpty() && pattern.length() <= MAX_PATTERN_CHARS,
                "a quota's pattern has 1 to %d characters",
                MAX_PATTERN_CHARS);
        if (!isOfSubjects) {
            Shares.checkName(pattern.replace('*', 'x'));
        }
        Refusal.unless(
                LongStream.of(bytesEach, shares, commitsPerSecond, bytesPerSecond)
                        .allMatch(limit -> limit >= 0),
                "a limit cannot be negative");
        boolean limitsShares = bytesEach > 0 || shares > 0;
        boolean limitsRates = commitsPerSecond > 0 || bytesPerSecond > 0;
        Refusal.unless(
                limitsRates == isOfSubjects && limitsShares != isOfSubjects,
                "a quota limits either the size or number of some shares, or a subject's commits or bytes a second");
    }

    public void write(ByteWriter out) {
        out.writeString(pattern)
                .writeBoolean(isOfSubjects)
                .writeSigned(bytesEach)
                .writeSigned(shares)
                .writeSigned(commitsPerSecond)
                .writeSigned(bytesPerSecond);
    }

    public static Quota read(ByteReader in) {
        return new Quota(
                in.readString(), in.readBoolean(), in.readSigned(), in.readSigned(), in.readSigned(), in.readSigned());
    }
}
