package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Found;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem.Code;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToGateway.Open;
import dev.hawser.kernel.wire.ToGateway.Renew;
import dev.hawser.kernel.wire.ToGateway.Submit;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.ToProcess.Failed;
import dev.hawser.kernel.wire.ToProcess.Refused;
import dev.hawser.kernel.wire.ToProcess.Resolution;
import dev.hawser.kernel.wire.ToProcess.Resolved;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.Vote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AccessTest {
    private static final int CLERK = 5;
    private static final Grant WRITE_YARD = new Grant(Right.WRITE, "yard*");
    private static final Grant READ_BERTH = new Grant(Right.READ, "berth*");

    private final Scene scene = new Scene();
    private final ScriptedProcess clerk =
            scene.processAs(token(CLERK, WRITE_YARD, READ_BERTH), scene.yard, scene.berth);

    @Test
    void patternsMatchWholeNames() {
        var identity = new Identity(
                "x",
                1,
                Identity.FOREVER,
                List.of(
                        new Grant(Right.WRITE, "ab*ba"),
                        new Grant(Right.READ, "y/*/in*"),
                        new Grant(Right.READ, "gate")));
        assertThat(List.of("abba", "ab/x/ba", "y/1/2/in", "gate")).allMatch(name -> identity.may(Right.READ, name));
        assertThat(List.of("aba", "abbax", "y/in", "gate2", "")).noneMatch(name -> identity.may(Right.READ, name));
        assertThat(identity.may(Right.WRITE, "gate")).isFalse();
    }

    @Test
    void sharesWithoutTheReadRightCannotBeOpenedResumedOrListed() {
        clerk.say(new Open(2, List.of("gate"), false), new ToGateway.ListShares(3, ""));
        assertThat(failure()).isEqualTo(Code.FORBIDDEN);
        assertThat(clerk.takeOne(ToProcess.ShareNames.class).names()).containsExactly("yard", "berth");

        var resuming = new ScriptedProcess(scene);
        resuming.say(new ToGateway.Hello(ToGateway.VERSION, 0, token(CLERK, WRITE_YARD), 0, List.of(scene.gate.id())));
        assertThat(resuming.goodbye()).isEqualTo(Code.FORBIDDEN);
    }

    @Test
    void onlyAWriterFillsAShareAndOnlyOnceAllServersKnowOfClosedShares() {
        clerk.say(new Open(2, List.of("berth"), false, 7));
        assertThat(failure()).isEqualTo(Code.FORBIDDEN);

        scene.catalog.clusterVersion = 10;
        clerk.say(new Open(3, List.of("yard"), true, 7));
        assertThat(failure()).isEqualTo(Code.INVALID);
    }

    @Test
    void aStrangersFirstPacketMustBeItsHello() {
        var stranger = new ScriptedProcess(scene);
        stranger.say();
        assertThat(stranger.goodbye()).isEqualTo(Code.MALFORMED);
    }

    @Test
    void aShareThatIsNamedByItsIdIsNotNamedToThoseWhoMayNotReadIt() {
        int gate = scene.gate.id();
        clerk.say(new ToGateway.Reopen(2, List.of(gate), List.of(0L)), new ToGateway.Delete(3, gate));
        var resuming = new ScriptedProcess(scene);
        resuming.say(new ToGateway.Hello(ToGateway.VERSION, 0, token(CLERK, WRITE_YARD), 0, List.of(gate)));

        assertThat(clerk.take(Failed.class))
                .hasSize(2)
                .allSatisfy(failed -> assertThat(failed.problem().text()).doesNotContain("gate"));
        assertThat(resuming.takeOne(ToProcess.Goodbye.class).problem().text()).doesNotContain("gate");
    }

    @Test
    void creatingTakesTheWriteRight() {
        clerk.say(new Open(2, List.of("berth/new"), true));
        assertThat(failure()).isEqualTo(Code.FORBIDDEN);
        assertThat(scene.catalog.share("berth/new")).isNull();

        clerk.say(new Open(3, List.of("yard/new", "berth"), true));
        scene.runMillis(5);
        clerk.takeOne(ToProcess.Opened.class);
    }

    @Test
    void deletingTakesTheAdminRightOnTheShareAndLocatingTheReadRight() {
        clerk.say(new ToGateway.Delete(2, scene.yard.id()));
        assertThat(failure()).isEqualTo(Code.FORBIDDEN);
        clerk.say(new ToGateway.Locate(3, "gate"));
        assertThat(failure()).isEqualTo(Code.FORBIDDEN);

        ScriptedProcess master = scene.processAs(token(9, new Grant(Right.ADMIN, "yard*")));
        master.say(new ToGateway.Delete(1, scene.berth.id()), new ToGateway.Delete(2, scene.yard.id()));

        assertThat(master.takeOne(ToProcess.Failed.class).problem().code()).isEqualTo(Code.FORBIDDEN);
        assertThat(master.takeOne(ToProcess.Done.class).request()).isEqualTo(2);
        assertThat(scene.catalog.deleted).containsExactly(scene.yard.id());
    }

    @Test
    void aCommitNeedsTheWriteRightOnEveryShareThatItWrites() {
        clerk.say(new Submit(scene.attempt(scene.newId(CLERK), scene.yard, scene.berth)));
        assertThat(refusal()).isEqualTo(Code.FORBIDDEN);
        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();
    }

    @Test
    void theTransactionsOfOthersCannotBeForgedFencedOrQueuedFor() {
        TxId foreign = scene.newId(6);
        List<Claim> claims = List.of(new Claim(scene.yard.id(), Key.of("k"), Claim.Mode.WRITE));
        clerk.say(
                new Submit(scene.attempt(foreign, scene.yard)),
                new ToGateway.Resolve(2, foreign),
                new ToGateway.AskTurn(foreign, 1, 0, 1_000, 0, 1_000, "", claims));
        assertThat(refusal()).isEqualTo(Code.FORBIDDEN);
        assertThat(failure()).isEqualTo(Code.FORBIDDEN);
        assertThat(scene.first.take(ToGroup.Fence.class)).isEmpty();
        assertThat(scene.first.take(ToGroup.QueueForTurn.class)).isEmpty();

        scene.processAs(token(9, new Grant(Right.ADMIN, "*"))).say(new ToGateway.Resolve(1, foreign));
        assertThat(scene.first.take(ToGroup.Fence.class)).hasSize(1);
    }

    @Test
    void subjectsWhoseNumbersBeginAlikeCannotFenceEachOthersIdsButResolveThoseOfTheLastRelease() {
        var secret = new Secret(1, 2);
        Map<Long, Long> ownersByBeginning = new HashMap<>();
        long owner = 0;
        Long twin = null;
        for (int subject = 0; twin == null; subject++) {
            owner = secret.ownerOf("crane " + subject);
            twin = ownersByBeginning.put(owner >>> 32, owner);
        }
        ScriptedProcess crane = scene.processAs(token(owner, WRITE_YARD));

        crane.say(new ToGateway.Resolve(1, scene.newId(twin)), new ToGateway.Adopt(2, scene.newId(twin), 9));
        scene.runMillis(5);
        assertThat(crane.take(Failed.class))
                .extracting(failed -> failed.problem().code())
                .containsExactly(Code.FORBIDDEN, Code.FORBIDDEN);
        assertThat(scene.first.take(ToGroup.Fence.class)).isEmpty();

        TxId own = scene.newId(owner);
        crane.say(new ToGateway.Resolve(3, own));
        scene.runMillis(5);
        assertThat(scene.first.take(ToGroup.Fence.class))
                .extracting(fence -> fence.question().id())
                .containsExactly(own);
    }

    /** Release 0.3.0 put only the first 31 bits of the owner's number into an id, and two identities may have those in common. */
    @Test
    void onlyAnOperatorResolvesAnIdWithAShortOwner() {
        long owner = 0x1234_5678_0000_0001L;
        TxId stored = scene.newId(owner >>> 32);

        for (long identity : List.of(owner, owner + 1)) {
            ScriptedProcess crane = scene.processAs(token(identity, WRITE_YARD));
            crane.say(new ToGateway.Resolve(1, stored), new ToGateway.Adopt(2, stored, 9));
            scene.runMillis(5);
            assertThat(crane.take(Failed.class))
                    .extracting(failed -> failed.problem().code())
                    .containsExactly(Code.FORBIDDEN, Code.FORBIDDEN);
        }
        assertThat(scene.first.take(ToGroup.Fence.class)).isEmpty();

        scene.processAs(token(CLERK, new Grant(Right.ADMIN, Grant.EVERY_SHARE))).say(new ToGateway.Resolve(1, stored));
        scene.runMillis(5);
        assertThat(scene.first.take(ToGroup.Fence.class))
                .extracting(fence -> fence.question().id())
                .containsExactly(stored);
    }

    @Test
    void nobodyRunsAnIdWithAShortOwner() {
        long owner = 0x1234_5678_0000_0001L;
        TxId stored = scene.newId(owner >>> 32);
        ScriptedProcess crane = scene.processAs(token(owner, WRITE_YARD), scene.yard);
        List<Claim> claims = List.of(new Claim(scene.yard.id(), Key.of("k"), Claim.Mode.WRITE));

        crane.say(
                new Submit(scene.attempt(stored, scene.yard)),
                new ToGateway.AskTurn(stored, 1, 0, 1_000, 0, 1_000, "", claims));

        assertThat(scene.first.take(ToGroup.Validate.class)).isEmpty();
        assertThat(scene.first.take(ToGroup.QueueForTurn.class)).isEmpty();
        assertThat(crane.takeOne(ToProcess.Refused.class).problem().code()).isEqualTo(Code.FORBIDDEN);
    }

    @Test
    void anIdFromBeforeARestoreHasExpiredWhateverItsOwner() {
        TxId old = scene.newId(CLERK + 1);
        scene.catalog.startTime = old.birth() + 1;

        clerk.say(new ToGateway.Resolve(1, old));

        assertThat(clerk.takeOne(Resolved.class).resolution()).isEqualTo(Resolution.EXPIRED);
        assertThat(scene.first.take(ToGroup.Fence.class)).isEmpty();
    }

    @Test
    void anIdOfAReplacedClusterHasExpiredAlsoIfItIsYoungerThanTheBackup() {
        TxId old = scene.newId(CLERK + 1);
        scene.catalog.startTime = old.birth() - 1;

        clerk.say(new ToGateway.Resolve(1, old));

        assertThat(clerk.takeOne(Resolved.class).resolution()).isEqualTo(Resolution.EXPIRED);
        assertThat(scene.first.take(ToGroup.Fence.class)).isEmpty();
    }

    @Test
    void anIdOfAnotherOwnerMustWaitForTheRestore() {
        scene.catalog.awaitsRestore = true;

        clerk.say(new ToGateway.Resolve(1, scene.newId(CLERK + 1)));

        assertThat(failure()).isEqualTo(Code.UNAVAILABLE);
        assertThat(scene.first.take(ToGroup.Fence.class)).isEmpty();
    }

    @Test
    void commandsTakeTheAdminRightOnEveryShare() {
        ScriptedProcess partial = scene.processAs(token(9, new Grant(Right.ADMIN, "yard*")));
        partial.say(new ToGateway.Admin(1, "status", "{}"));
        assertThat(partial.takeOne(Failed.class).problem().code()).isEqualTo(Code.FORBIDDEN);
    }

    @Test
    void aSessionLastsAsLongAsItsLatestToken() {
        scene.runMillis(4_000);
        clerk.say(new Renew(token(CLERK, WRITE_YARD, READ_BERTH)));
        scene.runMillis(4_900);
        assertThat(clerk.isClosed()).isFalse();
        scene.runMillis(200);
        assertThat(clerk.goodbye()).isEqualTo(Code.UNAUTHENTICATED);
    }

    @Test
    void aShareThatMayNotBeReadCanBeNeitherFetchedNorWritten() {
        clerk.say(new ToGateway.Fetch(7, "gate", ToGateway.Fetch.ANY_GENERATION, 0, true, Selection.of(Key.of("k"))));
        assertThat(clerk.takeOne(ToProcess.Failed.class).problem().code()).isEqualTo(Code.FORBIDDEN);

        clerk.say(new Submit(scene.attempt(scene.newId(CLERK), scene.gate)));
        assertThat(refusal()).isEqualTo(Code.NO_SUCH_SHARE);
    }

    @Test
    void theObjectBehindADeniedGuardGoesOnlyToASessionThatMayStillReadIt() {
        var denial = new Denial(Denial.Reason.GUARD_FAILED, scene.yard.id(), Key.of("k"), new Found(new byte[0]));
        Attempt attempt = scene.attempt(scene.newId(CLERK), scene.yard);
        clerk.say(new Submit(attempt));
        clerk.say(new ToGateway.Close(scene.yard.id()), new Renew(token(CLERK, READ_BERTH)));

        scene.first.vote(attempt, new Vote.No(denial));

        assertThat(clerk.takeOne(ToProcess.Denied.class).denial().found()).isNull();
    }

    @Test
    void aRenewalThatTakesRightsAwayCountsAtOnce() {
        clerk.say(new Renew(token(CLERK, new Grant(Right.READ, "*"))));
        clerk.say(new Submit(scene.attempt(scene.newId(CLERK), scene.yard)));
        assertThat(refusal()).isEqualTo(Code.FORBIDDEN);

        clerk.say(new Renew(token(CLERK, READ_BERTH)));
        assertThat(clerk.goodbye()).isEqualTo(Code.FORBIDDEN);
    }

    @Test
    void aShortcutHasOnlyTheRightsAndTheLifeOfItsOwnLatestToken() {
        assertThat(shortcutTo(scene.gate.id()).goodbye()).isEqualTo(Code.FORBIDDEN);

        ScriptedProcess shortcut = shortcutTo(scene.yard.id());
        scene.runMillis(4_000);
        shortcut.say(new Renew(token(CLERK, new Grant(Right.READ, "*"))));
        shortcut.say(new Submit(scene.attempt(scene.newId(CLERK), scene.yard)));
        assertThat(shortcut.takeOne(ToProcess.Refused.class).problem().code()).isEqualTo(Code.FORBIDDEN);

        scene.runMillis(4_900);
        assertThat(shortcut.isClosed()).isFalse();
        scene.runMillis(200);
        assertThat(shortcut.goodbye()).isEqualTo(Code.UNAUTHENTICATED);
    }

    @Test
    void anOperatorsSessionEndsWithItsAdminRight() {
        var admin = new Grant(Right.ADMIN, "*");
        var operator = new ScriptedProcess(scene);
        operator.say(new ToGateway.Hello(
                ToGateway.VERSION, 0, token(6, admin), 0, List.of(), ToGateway.Hello.Role.OPERATOR));
        operator.say(new Renew(token(6, admin)));
        assertThat(operator.isClosed()).isFalse();

        operator.say(new Renew(token(6, new Grant(Right.READ, "*"))));

        assertThat(operator.isClosed()).isTrue();
        assertThat(operator.goodbye()).isEqualTo(Code.FORBIDDEN);
    }

    @Test
    void aSessionCannotChangeItsIdentity() {
        clerk.say(new Renew(token(6, WRITE_YARD, READ_BERTH)));
        assertThat(clerk.goodbye()).isEqualTo(Code.UNAUTHENTICATED);
    }

    @Test
    void aShortcutThatOpensAShareIsClosed() {
        ScriptedProcess shortcut = shortcutTo(scene.yard.id());
        assertThat(shortcut.isClosed()).isFalse();

        shortcut.say(new ToGateway.Open(1, List.of("yard"), false));

        assertThat(shortcut.isClosed()).isTrue();
    }

    private ScriptedProcess shortcutTo(int share) {
        var shortcut = new ScriptedProcess(scene);
        shortcut.say(new ToGateway.Hello(
                ToGateway.VERSION, 0, token(CLERK, WRITE_YARD), 0, List.of(share), ToGateway.Hello.Role.SHORTCUT));
        return shortcut;
    }

    private String token(long owner, Grant... grants) {
        String token = "token " + scene.identities.size();
        scene.identities.put(token, new Identity("user " + owner, owner, Micros.ofSeconds(5), List.of(grants)));
        return token;
    }

    private Code failure() {
        return clerk.takeOne(Failed.class).problem().code();
    }

    private Code refusal() {
        return clerk.takeOne(Refused.class).problem().code();
    }
}
