package dev.hawser.server.gateway.sessions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.EncodedParts;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.commits.Commits;
import dev.hawser.server.gateway.commits.Committer;
import dev.hawser.server.gateway.lookup.Fetches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Shows the tokens of a process whose client is too old to do so. A holder keeps its lease through a write of the entry by a guard on the
 * note's token. A client of protocol 8 only reads the note, as a rival may. So its session looks the note up, and adds the guard if the
 * token is one that this process has put or keeps alive.
 *
 * <p>The guard fails only if the read is stale, so copies of an attempt get the same vote with and without it.
 */
final class LeaseProofs {
    /** So many recent tokens are known besides the open ones: an acquire may precede the first word, and a close overtake an attempt. */
    private static final int MAX_TOKENS = 16_384;

    private static final long LONGEST_WAIT_MICROS = Micros.ofSeconds(8);
    private static final String NOTES = new String(LeaseNote.KEYS.from().bytes(), ISO_8859_1);

    private static final Problem UNKNOWN_HOLDER = new Problem(
            Problem.Code.UNAVAILABLE, "this gateway cannot yet tell who holds a lease whose entry is written");

    private final Fetches fetches;
    private final Fetches.Reader reader;
    private final Committer committer;
    private final LeaseWords words;
    private final Loop loop;
    private final boolean isTypeScript;
    private final boolean isNeeded;
    private final boolean isShortcut;
    private final boolean isResumed;
    private final long beganAtMicros;
    private final Set<Long> tokens = new LinkedHashSet<>();
    private boolean hasHadAttempt;
    private boolean hasProbedSince;

    /** A note that a part has read, and whose entry it writes. */
    private record Unproven(int part, Key note) {}

    LeaseProofs(
            Fetches fetches,
            Fetches.Reader reader,
            Committer committer,
            ToGateway.Hello hello,
            LeaseWords words,
            boolean isTypeScript) {
        this.words = words;
        this.isTypeScript = isTypeScript;
        this.fetches = fetches;
        this.reader = reader;
        this.committer = committer;
        loop = fetches.routes().loop();
        isNeeded = hello.newestVersion() < LeaseNote.FIRST_VERSION_WITH_PROOFS;
        isShortcut = hello.isSecondSession();
        isResumed = hello.view() > 0 || !hello.bookmarks().isEmpty();
        beganAtMicros = loop.nowMicros();
    }

    void onOwnToken(long token) {
        if (isNeeded) {
            tokens.remove(token);
            tokens.add(token);
            if (tokens.size() > MAX_TOKENS) {
                tokens.remove(tokens.iterator().next());
            }
        }
    }

    void onProbe() {
        hasProbedSince = hasHadAttempt;
    }

    /** Tells whether the attempt must go by {@link #addTo}, without decoding it. */
    boolean mayConcern(Attempt attempt) {
        if (!isNeeded) {
            return false;
        }
        EncodedParts parts = EncodedParts.of(attempt.parts());
        Slice bytes = parts.encoded();
        return !parts.writeNothing()
                && new String(bytes.array(), bytes.offset(), bytes.length(), ISO_8859_1).contains(NOTES);
    }

    /** Answers, perhaps within the call, with the attempt's parts and a guard for each lease that is the process's own. */
    void addTo(Attempt attempt, Answer<List<Part>> answer) {
        hasHadAttempt = true;
        int bytes = EncodedParts.of(attempt.parts()).heldBytes();
        if (!committer.account().tryTake(bytes)) {
            answer.fail(Commits.OVERLOADED);
        } else {
            new Search(attempt, bytes, answer).goOn();
        }
    }

    /** Looks up the notes of one attempt, one after the other. */
    private final class Search {
        private final List<Part> parts;
        private final long snapshot;
        private final int bytes;
        private final Answer<List<Part>> answer;
        private final Deque<Unproven> left = new ArrayDeque<>();
        private final long askedAtMicros = loop.nowMicros();

        Search(Attempt attempt, int bytes, Answer<List<Part>> answer) {
            this.parts = new ArrayList<>(attempt.parts());
            this.snapshot = attempt.snapshot();
            this.bytes = bytes;
            this.answer = answer;
            for (int part = 0; part < parts.size(); part++) {
                lookThrough(part);
            }
        }

        private void lookThrough(int part) {
            Set<Key> notesRead = new TreeSet<>();
            for (Span read : parts.get(part).reads()) {
                if (read instanceof Key key && LeaseNote.KEYS.contains(key)) {
                    notesRead.add(key);
                }
            }
            for (Write write : parts.get(part).writes()) {
                notesRead.remove(write.key());
                LeaseNote acquired = write instanceof Change.Put put && LeaseNote.KEYS.contains(put.key())
                        ? LeaseNote.in(put.key(), put.object())
                        : null;
                if (acquired != null) {
                    onOwnToken(acquired.token());
                }
            }
            for (Write write : parts.get(part).writes()) {
                Key note = write instanceof Change.Delete ? null : LeaseNote.keyFor(write.key());
                if (note != null && notesRead.remove(note)) {
                    left.add(new Unproven(part, note));
                }
            }
        }

        void goOn() {
            Unproven next = left.peek();
            ShareEntry share = next == null
                    ? null
                    : fetches.catalog().share(parts.get(next.part).share());
            if (next == null || share == null || reader.problemWith(share) != null) {
                committer.account().giveBack(bytes);
                answer.accept(EncodedParts.of(parts));
            } else if (isShortcut
                    || committer.caller().isClosed()
                    || loop.nowMicros() - askedAtMicros >= LONGEST_WAIT_MICROS) {
                // What a shortcut refuses is sent by the main session, which hears of the leases.
                refuse();
            } else {
                var fetch = new ToGateway.Fetch(
                        0, share.name(), share.generation(), snapshot, false, Selection.of(next.note));
                fetches.fetch(fetch, reader, Answer.of(this::onFetched, problem -> tryAgain()));
            }
        }

        private void onFetched(ToProcess.Fetched fetched) {
            Slice found = fetched.extract().objects();
            if (found.length() > 0 && Change.read(found.reader()) instanceof Change.Put put) {
                LeaseNote note = LeaseNote.in(put.key(), put.object());
                if (note != null && (tokens.contains(note.token()) || words.isOpen(note.token()))) {
                    Part part = parts.get(left.element().part);
                    List<Guard> guards = new ArrayList<>(part.guards());
                    guards.add(new Guard.Matches(put.key(), put.object()));
                    parts.set(left.element().part, new Part(part.share(), part.reads(), guards, part.writes()));
                } else if (note != null && mayYetHearOf(note, askedAtMicros)) {
                    if (!isTypeScript
                            || isJustAsked(askedAtMicros)
                            || surelyHeardAtMicros(note) - askedAtMicros < LONGEST_WAIT_MICROS) {
                        tryAgain();
                    } else {
                        // A wait would draw further copies of the attempt, and leave its outcome unknown.
                        refuse();
                    }
                    return;
                }
            }
            left.remove();
            goOn();
        }

        private void refuse() {
            committer.account().giveBack(bytes);
            answer.fail(UNKNOWN_HOLDER);
        }

        private void tryAgain() {
            loop.schedule(fetches.routes().silence().tickMicros(), this::goOn);
        }
    }

    /**
     * A process may have acquired the lease in an earlier session, or just now by a shortcut. It speaks of it within a tick, and then eight
     * times in each time to live. Java also speaks of all at a welcome, after the attempts that it repeats and before its next probe.
     */
    private boolean mayYetHearOf(LeaseNote note, long askedAtMicros) {
        return isJustAsked(askedAtMicros)
                || (isResumed && (isTypeScript ? loop.nowMicros() < surelyHeardAtMicros(note) : !hasProbedSince));
    }

    private boolean isJustAsked(long askedAtMicros) {
        return loop.nowMicros() - askedAtMicros < fetches.routes().silence().repeatMicros();
    }

    private long surelyHeardAtMicros(LeaseNote note) {
        long ttlMicros = Micros.ofMillis(Math.min(note.ttlMillis(), LeaseNote.MAX_TTL_MILLIS));
        return beganAtMicros + Math.min(ttlMicros / 2, ttlMicros / 8 + LONGEST_WAIT_MICROS / 2);
    }
}
