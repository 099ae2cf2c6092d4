package dev.hawser.cli.data;

import dev.hawser.Hawser;
import dev.hawser.ReadContext;
import dev.hawser.ShareDeletedException;
import dev.hawser.ShareInspector;
import dev.hawser.ShareInspector.Item;
import dev.hawser.Snapshot;
import dev.hawser.cli.common.Cells;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.cli.common.TimeOption;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        header = "Print the shares' names, or the objects of a share, of a collection or at a key.",
        description =
                "Objects are printed one to a line: collection, key and JSON, with tabs between. A single object is"
                        + " printed as its JSON alone. All are from one snapshot, which holds every commit confirmed before.")
public final class GetCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Parameters(index = "0", arity = "0..1", paramLabel = "SHARE", description = "A share, such as yard/A.")
    private @Nullable String share;

    @Parameters(index = "1", arity = "0..1", paramLabel = "COLLECTION", description = "One of its collections.")
    private @Nullable String collection;

    @Parameters(index = "2", arity = "0..1", paramLabel = "KEY", description = "A key in that collection.")
    private @Nullable String key;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            converter = TimeOption.Converter.class,
            description = "Print what the share held at a past moment: " + TimeOption.FORMS + ".")
    private @Nullable TimeOption at;

    @Mixin
    private final ValueFormat format = new ValueFormat();

    @Override
    public Integer call() {
        if (at != null && (share == null || share.contains("*"))) {
            throw new IllegalArgumentException("--at takes the name of one share.");
        }
        try (Hawser hawser = cluster.connect()) {
            if (share == null) {
                hawser.list("").forEach(name -> out().println(Cells.of(name)));
            } else if (at != null) {
                Snapshot past = at.snapshotOf(share, hawser);
                try {
                    print(format.inspectorOf(past.share(share)), past);
                } catch (ShareDeletedException deleted) {
                    throw new IllegalArgumentException(
                            share
                                    + " has been deleted since then, and its objects with it. 'hawser history' has its changes, and 'hawser restore --shares' gets it from a backup.",
                            deleted);
                }
            } else if (key != null) {
                ShareInspector inspector = format.inspectorOf(hawser.remote(share));
                String json = hawser.fetch(context -> objectIn(inspector, context));
                out().println(json);
            } else {
                print(format.inspectorOf(hawser.open(share)), hawser.snapshot());
            }
            return 0;
        }
    }

    private String objectIn(ShareInspector inspector, ReadContext context) {
        Item item = inspector.item(context, Objects.requireNonNull(collection), Objects.requireNonNull(key));
        if (item == null) {
            collectionsIn(inspector, context);
            throw new IllegalArgumentException(collection + " in " + share + " has no key '" + key + "'.");
        }
        return Objects.requireNonNull(item.json());
    }

    /** Throws if the one that was asked for is not among them. */
    private List<String> collectionsIn(ShareInspector inspector, ReadContext context) {
        List<String> collections = inspector.collections(context);
        if (collection != null && !collections.contains(collection)) {
            throw new IllegalArgumentException(
                    share + " has nothing in a collection '" + collection + "'. It has " + collections + ".");
        }
        return collections;
    }

    private void print(ShareInspector inspector, Snapshot snapshot) {
        if (key != null) {
            out().println(objectIn(inspector, snapshot));
            return;
        }
        List<String> collections = collectionsIn(inspector, snapshot);
        for (String shown : collection == null ? collections : List.of(collection)) {
            inspector.items(snapshot, shown).forEach(item -> out().println(toLine(item)));
        }
    }

    static String toLine(Item item) {
        return Cells.leading(item.collection(), item.key())
                + Objects.toString(item.json(), item.isInDoubt() ? "in doubt" : "deleted");
    }
}
