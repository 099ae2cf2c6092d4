package dev.hawser.server.host.imports;

import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.TransactionOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.client.view.CountedShare;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.ClosedShare;
import dev.hawser.server.host.imports.LoadNote.State;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The closed shares that an import has left. Each step is safe while that import still runs, or while another process takes the same steps,
 * since the {@link CommitNote} decides once.
 *
 * @param ids the only shares that it ever touches. A later run of the file has the same filler and the same names
 */
public record LeftImport(HawserClient hawser, long filler, Set<Integer> ids) {
    private static final TransactionOptions OPTIONS = TransactionOptions.labelled("import");

    /** Takes the shares that the filler has closed now. */
    public LeftImport(HawserClient hawser, long filler) {
        this(
                hawser,
                filler,
                closedBy(hawser, filler).map(closed -> closed.share().id()).collect(Collectors.toSet()));
    }

    /** What has become of it. */
    public enum Fate {
        /** All its closed shares are whole, and applications may have seen its changes to others. */
        WHOLE,
        /** It has changed no share in use, and never will. */
        GIVEN_UP,
        /** It has no shares in use, or an earlier release has begun it, or the share with the note has been deleted. */
        UNKNOWN
    }

    /** What the shares' notes say. Those that have the {@link CommitNote} are changed last, so that it outlasts an interruption. */
    private record Survey(Set<State> states, List<ClosedShare> noted, List<ClosedShare> others) {
        boolean isWhole() {
            return states.contains(State.FINISHED) && !states.contains(State.ABANDONED);
        }
    }

    /** Opens the shares if they are whole, and discards them if the import can be given up. */
    public Fate settle() {
        Fate fate = giveUpUnlessWhole();
        if (fate == Fate.WHOLE) {
            open();
        } else if (fate == Fate.GIVEN_UP) {
            Survey left = survey();
            delete(left.others);
            delete(left.noted);
        }
        return fate;
    }

    public boolean isWhole() {
        return survey().isWhole();
    }

    /** Throws if the notes cannot be written now. */
    public Fate giveUpUnlessWhole() {
        Survey found = survey();
        if (!found.isWhole() && !found.states.contains(State.ABANDONED) && !found.noted.isEmpty()) {
            edit(found.noted, true, writer -> {
                var unused = CommitNote.decide(writer, State.ABANDONED);
            });
            found = survey();
        }
        if (found.states.contains(State.ABANDONED)) {
            // This only helps if the share with the note is deleted first, and a full cluster must be able to do
            // without it.
            edit(found.others, false, writer -> CommitNote.repeatAbandoned(writer, filler));
            return Fate.GIVEN_UP;
        }
        return found.isWhole() ? Fate.WHOLE : Fate.UNKNOWN;
    }

    /** Opens all shares at once, and returns their number. They must be whole. It throws if their notes cannot be written now. */
    public int open() {
        Survey left = survey();
        List<ClosedShare> shares =
                Stream.concat(left.others.stream(), left.noted.stream()).toList();
        // A backup and a later run go by the notes.
        edit(shares, true, writer -> {
            LoadNote.readAll(writer).forEach((id, note) -> {
                if (note.isBeingFilled() && !CommitNote.isAt(id)) {
                    LoadNote.finished(note.run()).write(writer, id);
                }
            });
            CommitNote.remove(writer);
        });
        hawser.reopen(shares);
        return shares.size();
    }

    private Survey survey() {
        List<ClosedShare> shares = shares();
        Set<State> states = new HashSet<>();
        Set<String> noted = new HashSet<>();
        hawser.fillAs(filler);
        withNotes(
                shares,
                opened -> opened.forEach(share -> {
                    Map<String, LoadNote> notes = LoadNote.allIn(Batches.heldIn(hawser, share.name()));
                    State state = CommitNote.in(notes);
                    if (state != null) {
                        noted.add(share.name());
                        states.add(state);
                    } else if (ClosedShare.isPinned(filler)) {
                        // The note goes as the import finishes, which a pinned one does only after its commit.
                        notes.values().forEach(note -> states.add(note.state()));
                    }
                }));
        Predicate<ClosedShare> isNoted = closed -> noted.contains(closed.share().name());
        return new Survey(
                states,
                shares.stream().filter(isNoted).toList(),
                shares.stream().filter(isNoted.negate()).toList());
    }

    private void edit(List<ClosedShare> shares, boolean mustCommit, Consumer<ShareWriter> body) {
        withNotes(shares, opened -> {
            Outcome<?> outcome = Batches.awaitAll(List.of(hawser.runAsync(
                            OPTIONS,
                            tx -> opened.forEach(share -> body.accept(((RawTransaction) tx).writer(share.name()))))))
                    .get(0);
            if (mustCommit && !(outcome instanceof Outcome.Committed)) {
                throw new IllegalStateException(
                        "The import's notes cannot be written now, so its shares stay closed: " + outcome);
            }
        });
    }

    private void delete(List<ClosedShare> shares) {
        for (List<ClosedShare> batch : Batches.of(shares)) {
            Batches.awaitAll(batch.stream()
                    .map(closed -> hawser.deleteAsync(
                            closed.share().name(), closed.share().id()))
                    .toList());
        }
    }

    private List<ClosedShare> shares() {
        return closedBy(hawser, filler)
                .filter(closed -> ids.contains(closed.share().id()))
                .toList();
    }

    private static Stream<ClosedShare> closedBy(HawserClient hawser, long filler) {
        return hawser.closedShares().stream().filter(share -> ClosedShare.isSameFiller(share.filler(), filler));
    }

    /** Shares are opened by their names, which may have gone to others since they were listed. */
    private void withNotes(List<ClosedShare> shares, Consumer<List<Share>> action) {
        Map<String, Long> generations = shares.stream()
                .map(ClosedShare::share)
                .collect(Collectors.toMap(ListedShare::name, ListedShare::generation));
        Predicate<Share> isListed = share ->
                Long.valueOf(((CountedShare) share).identity().generation()).equals(generations.get(share.name()));
        Batches.withNotes(hawser, namesOf(shares), opened -> {
            if (!opened.stream().allMatch(isListed)) {
                throw new IllegalStateException("The import's shares have been discarded meanwhile, and made anew.");
            }
            action.accept(opened);
        });
    }

    private static List<String> namesOf(List<ClosedShare> shares) {
        return shares.stream().map(closed -> closed.share().name()).toList();
    }
}
