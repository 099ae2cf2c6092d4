package dev.hawser.client.remote;

import dev.hawser.Match;
import dev.hawser.NoSuchShareException;
import dev.hawser.client.collections.StoredMatch;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.KeyNames;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Hit;
import dev.hawser.kernel.lookup.Selection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives the hits of a lookup the {@linkplain KeyNames notes on their keys}. They are fetched ahead, since a match may be read where nothing may
 * block.
 */
public final class MatchNotes {
    private static final int FETCHES_AT_ONCE = 32;

    private record Place(String share, long generation, Key note) {}

    private final Fetcher.Sender sender;

    public MatchNotes(Fetcher.Sender sender) {
        this.sender = sender;
    }

    public CompletableFuture<List<Match>> addTo(List<Hit> hits) {
        List<@Nullable Place> places = new ArrayList<>(hits.size());
        Map<Place, CompletableFuture<@Nullable Pages>> notes = new HashMap<>();
        List<CompletableFuture<?>> fetches = new ArrayList<>();
        for (Hit hit : hits) {
            Key note = KeyNames.noteOn(hit.key());
            Place place = note == null ? null : new Place(hit.share(), hit.generation(), note);
            places.add(place);
            if (place != null && !notes.containsKey(place)) {
                var answer = fetches.size() < FETCHES_AT_ONCE
                        ? noteAt(place)
                        : fetches.get(fetches.size() - FETCHES_AT_ONCE).thenCompose(earlier -> noteAt(place));
                notes.put(place, answer);
                fetches.add(answer);
            }
        }
        return CompletableFuture.allOf(fetches.toArray(CompletableFuture<?>[]::new))
                .thenApply(all -> {
                    List<Match> matches = new ArrayList<>(hits.size());
                    for (int i = 0; i < hits.size(); i++) {
                        var note = notes.get(places.get(i));
                        matches.add(new StoredMatch(hits.get(i), note == null ? Pages.EMPTY : note.join()));
                    }
                    return List.copyOf(matches);
                });
    }

    private CompletableFuture<@Nullable Pages> noteAt(Place place) {
        return sender.fetch(place.share, place.generation, 0, true, Selection.of(place.note))
                .<@Nullable Pages>thenApply(
                        fetched -> Pages.EMPTY.with(fetched.extract().objects()))
                .exceptionallyCompose(failure -> failure.getCause() instanceof NoSuchShareException
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(failure));
    }
}
