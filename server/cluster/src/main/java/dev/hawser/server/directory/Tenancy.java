package dev.hawser.server.directory;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The part of a cluster that a token may write, by the patterns of its grants. */
public record Tenancy(List<String> patterns) {
    /** Returns each of its shares once, given a way to find those with a prefix. */
    public Stream<ShareEntry> sharesAmong(Function<String, List<ShareEntry>> withPrefix) {
        return patterns.stream()
                .flatMap(pattern -> withPrefix.apply(NamePatterns.prefixOf(pattern)).stream()
                        .filter(share -> NamePatterns.matches(pattern, share.name())))
                .distinct();
    }
}
