package dev.hawser.cli.backup;

import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.NamePatterns;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The shares of a backup that unique indexes keep together in one group, by their positions in the manifest.
 *
 * @param anchors one share of each of those indexes. There is at least one
 */
record PinnedShares(List<Integer> shares, List<Integer> anchors) {
    static List<PinnedShares> in(Manifest manifest) {
        List<PinnedShares> all = new ArrayList<>();
        for (List<String> patterns : overlappingPatterns(manifest.indexes())) {
            List<List<Integer>> ofEach = patterns.stream()
                    .map(pattern -> IntStream.range(0, manifest.shares().size())
                            .filter(share -> NamePatterns.matches(
                                    pattern, manifest.shares().get(share)))
                            .boxed()
                            .toList())
                    .filter(shares -> !shares.isEmpty())
                    .toList();
            if (!ofEach.isEmpty()) {
                all.add(new PinnedShares(
                        ofEach.stream().flatMap(List::stream).distinct().toList(),
                        ofEach.stream().map(shares -> shares.get(0)).toList()));
            }
        }
        return all;
    }

    /**
     * Returns the indexes in an order in which overlapping unique ones settle in one group. One without shares would choose a group by itself,
     * so it waits until one that it overlaps has been ordered, if there is any that can go first.
     */
    static List<IndexDefinition> inSafeOrder(Manifest manifest) {
        List<IndexDefinition> left = new ArrayList<>(manifest.indexes());
        List<IndexDefinition> ordered = new ArrayList<>();
        Predicate<IndexDefinition> hasItsGroup = index -> !index.unique()
                || manifest.shares().stream().anyMatch(share -> NamePatterns.matches(index.pattern(), share))
                || ordered.stream()
                        .anyMatch(other -> other.unique() && NamePatterns.overlap(other.pattern(), index.pattern()));
        while (!left.isEmpty()) {
            IndexDefinition next = left.stream().filter(hasItsGroup).findFirst().orElse(left.get(0));
            left.remove(next);
            ordered.add(next);
        }
        return ordered;
    }

    /** A share that is created later may match several patterns, and can be in only one group. */
    private static List<List<String>> overlappingPatterns(List<IndexDefinition> indexes) {
        List<List<String>> sets = new ArrayList<>();
        for (IndexDefinition index :
                indexes.stream().filter(IndexDefinition::unique).toList()) {
            List<List<String>> touched = sets.stream()
                    .filter(set -> set.stream().anyMatch(other -> NamePatterns.overlap(index.pattern(), other)))
                    .toList();
            List<String> joined = new ArrayList<>(List.of(index.pattern()));
            touched.forEach(joined::addAll);
            sets.removeAll(touched);
            sets.add(joined);
        }
        return sets;
    }
}
