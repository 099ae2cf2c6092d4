package dev.hawser.server.host.imports;

import dev.hawser.TransactionOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.server.host.imports.LoadNote.State;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The closed shares that an import has left. Each step is safe while that import still runs, or while another process takes the same steps,
 * since the {@link CommitNote} decides once.
 */
public record LeftImport(HawserClient hawser, long filler) {
    private static final TransactionOptions OPTIONS = TransactionOptions.labelled("import");

    /** What has become of it. */
    public enum Fate {
        /** All its closed shares are whole, and applications may have seen its changes to others. */
        WHOLE,
        /** It has changed no share in use, and never will. */
        GIVEN_UP,
        /** It has no shares in use, or an earlier release has begun it, or the share with the note has been deleted. */
        UNKNOWN
    }

    /** Opens the shares if they are whole, and discards them if the import can be given up. */
    public Fate settle() {
        Fate fate = giveUpUnlessWhole();
        if (fate == Fate.WHOLE) {
            open();
        } else if (fate == Fate.GIVEN_UP) {
            for (List<ClosedShare> batch : Batches.of(shares())) {
                Batches.awaitAll(batch.stream()
                        .map(closed -> hawser.deleteAsync(
                                closed.share().name(), closed.share().id()))
                        .toList());
            }
        }
        return fate;
    }

    public boolean isWhole() {
        Set<State> states = statesOfNotes(new ArrayList<>());
        return states.contains(State.FINISHED) && !states.contains(State.ABANDONED);
    }

    public Fate giveUpUnlessWhole() {
        List<String> awaiting = new ArrayList<>();
        Set<State> states = statesOfNotes(awaiting);
        if (states.contains(State.ABANDONED)) {
            edit(names(), writer -> CommitNote.repeatAbandoned(writer, filler));
            return Fate.GIVEN_UP;
        } else if (states.contains(State.FINISHED)) {
            return Fate.WHOLE;
        } else if (awaiting.isEmpty()) {
            return Fate.UNKNOWN;
        }
        edit(awaiting, writer -> {
            var unused = CommitNote.decide(writer, State.ABANDONED);
        });
        return giveUpUnlessWhole();
    }

    /** Opens all shares at once, and returns their number. They must be whole. */
    public int open() {
        List<ClosedShare> shares = shares();
        // A backup goes by the notes.
        edit(namesOf(shares), writer -> {
            Map<String, LoadNote> notes = LoadNote.readAll(writer);
            notes.forEach((id, note) -> {
                if (note.isBeingFilled() && !CommitNote.isAt(id)) {
                    LoadNote.finished(note.run()).write(writer, id);
                }
            });
            CommitNote.remove(writer);
        });
        hawser.reopen(shares);
        return shares.size();
    }

    /** Also lists the shares whose note awaits the commit. */
    private Set<State> statesOfNotes(List<String> awaiting) {
        Set<State> states = new HashSet<>();
        hawser.fillAs(filler);
        Batches.withNotes(
                hawser,
                names(),
                opened -> opened.forEach(share -> {
                    Map<String, LoadNote> notes = LoadNote.allIn(Batches.heldIn(hawser, share.name()));
                    State state = CommitNote.in(notes);
                    if (state == State.UNFINISHED) {
                        awaiting.add(share.name());
                    } else if (state != null) {
                        states.add(state);
                    } else if (ClosedShare.isPinned(filler)) {
                        // The note goes as the import finishes, which a pinned one does only after its commit.
                        notes.values().forEach(note -> states.add(note.state()));
                    }
                }));
        return states;
    }

    private void edit(List<String> names, Consumer<ShareWriter> body) {
        hawser.fillAs(filler);
        Batches.withNotes(
                hawser,
                names,
                opened -> Batches.awaitAll(List.of(hawser.runAsync(
                        OPTIONS,
                        tx -> opened.forEach(share -> body.accept(((RawTransaction) tx).writer(share.name())))))));
    }

    private List<ClosedShare> shares() {
        return hawser.closedShares().stream()
                .filter(share -> ClosedShare.isSameFiller(share.filler(), filler))
                .toList();
    }

    private List<String> names() {
        return namesOf(shares());
    }

    private static List<String> namesOf(List<ClosedShare> shares) {
        return shares.stream().map(closed -> closed.share().name()).toList();
    }
}
