package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.bytes.SpareWriters;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.access.AccessLog;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.gateway.access.Credential;
import dev.hawser.server.gateway.access.EndedSessions;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import dev.hawser.server.gateway.commits.Commits;
import dev.hawser.server.gateway.commits.Resolver;
import dev.hawser.server.gateway.frames.Pacer;
import dev.hawser.server.gateway.history.Exchange;
import dev.hawser.server.gateway.hub.ShareTap;
import dev.hawser.server.gateway.lane.Budget;
import dev.hawser.server.gateway.lane.Counts;
import dev.hawser.server.gateway.lane.Lateness;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.gateway.lane.TimeRounds;
import dev.hawser.server.gateway.lookup.Fetches;
import dev.hawser.server.gateway.lookup.LookupRoom;
import dev.hawser.server.gateway.turns.Turns;
import dev.hawser.server.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a lane's sessions work with. */
record Services(
        Reception reception,
        Catalog catalog,
        Authenticator authenticator,
        AccessLog accessLog,
        Routes routes,
        TimeRounds rounds,
        Pacer pacer,
        Lateness lateness,
        Commits commits,
        Turns turns,
        Resolver resolver,
        Exchange history,
        Budget requests,
        FullHeaps fullHeaps,
        Rates rates,
        MemoryBudget replies,
        MemoryBudget pages,
        LookupRoom lookups,
        MemoryBudget openShares,
        Origins origins,
        Referrals referrals,
        SpareWriters writers,
        Counts counts,
        EndedSessions ended) {

    Fetches fetches() {
        return new Fetches(routes, rounds, catalog, history);
    }

    /** Checks a token, and answers on the lane's loop. */
    void authenticate(String token, Answer<Identity> answer) {
        authenticator.authenticate(token, onLoop(answer));
    }

    /** Does the same for the next token of a session. */
    void renew(String token, Answer<Identity> answer) {
        authenticator.renew(token, onLoop(answer));
    }

    /** Returns why the identity's token no longer counts, or null. Any thread may ask. */
    @Nullable
    Problem withdrawalOf(Identity identity) {
        return identity.credential().withdrawal(catalog.revocations());
    }

    /** Tells whether the identity's token may have been revoked unknown to this gateway. Ask it before {@link #withdrawalOf}. */
    boolean cannotJudge(Identity identity) {
        return !identity.credential().equals(Credential.IRREVOCABLE) && catalog.mayLackRevocations();
    }

    private Authenticator.Answer onLoop(Answer<Identity> answer) {
        Answer<Identity> onLoop = answer.on(routes.loop());
        return new Authenticator.Answer() {
            @Override
            public void accept(Identity identity) {
                Problem withdrawal = cannotJudge(identity) ? Reception.BEHIND : withdrawalOf(identity);
                if (withdrawal == null) {
                    onLoop.accept(identity);
                } else {
                    onLoop.fail(withdrawal);
                }
            }

            @Override
            public void reject(Problem problem) {
                onLoop.fail(problem);
            }
        };
    }

    /** Has the hub keep the shares for a session of the identity. */
    List<OpenShare> hold(List<ShareEntry> shares, Identity identity, boolean forAnOperator, boolean needsObjects) {
        List<OpenShare> held = new ArrayList<>();
        for (ShareEntry share : shares) {
            ShareTap tap = routes.hub().hold(share, needsObjects);
            if (!forAnOperator) {
                tap.countApplications(1);
            }
            held.add(new OpenShare(share, tap, identity.may(Right.WRITE, share.name()), forAnOperator, needsObjects));
        }
        return held;
    }
}
