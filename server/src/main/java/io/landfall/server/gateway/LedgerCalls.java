package io.landfall.server.gateway;

import io.grpc.Status;
import io.landfall.api.AcknowledgeRequest;
import io.landfall.api.Answer;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.PartialsRequest;
import io.landfall.api.PartialsResponse;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Outcome;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Standing;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import io.landfall.server.Limits;
import io.landfall.server.Refusal;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/// The calls that ledger shards answer: submit, lookup, resolve, acknowledge and partials.
final class LedgerCalls {
    private final CatalogCache catalog;

    LedgerCalls(CatalogCache catalog) {
        this.catalog = catalog;
    }

    /// Silence says nothing about a transaction, so at the deadline it is pending.
    Calls.Plan submit(ToLedger.Submit submit) {
        TransactionId id = submit.header().id();
        return askAbout(
                id,
                wait -> new ToLedger.Submit(
                        submit.header(), submit.collections(), submit.bodies(), submit.timeoutMillis(), wait),
                exchange -> {
                    List<Outcome.Share> unknown = submit.collections().stream()
                            .map(collection -> new Outcome.Share(collection, Standing.absent()))
                            .toList();
                    respond(exchange, id, new ToGateway.Verdict(Outcome.pending(unknown), false));
                });
    }

    Calls.Plan lookUp(OutcomeRequest request, boolean resolve) {
        TransactionId id = Names.id(request.getIdBytes());
        int asked = Requests.millis("wait", request.getWait(), Duration.ZERO, Limits.DEADLINE);
        return askAbout(id, wait -> new ToLedger.Lookup(id, resolve, Math.min(wait, asked)), Exchange::timedOut);
    }

    Calls.Plan acknowledge(AcknowledgeRequest request) {
        TransactionId id = Names.id(request.getIdBytes());
        if (request.getNoteBytes().size() > Limits.NOTE_BYTES) {
            throw Refusal.invalid("a note may have " + Limits.NOTE_BYTES + " bytes at most; shorten it");
        }
        return askAbout(id, _ -> new ToLedger.Acknowledge(id, request.getNote()), Exchange::timedOut);
    }

    /// Goes through the shards in order. A page token is the last ID given out, which also names its shard.
    Calls.Plan partials(PartialsRequest request) {
        int limit = Requests.limit(request.getLimit(), Limits.DEFAULT_PARTIALS_PAGE, Limits.PARTIALS_PAGE);
        Bytes after = Names.fromToken(request.getPageToken());
        int shard = after.isEmpty()
                ? 1
                : catalog.get().shardOf(Names.id(Responses.wrap(after)).name());
        return new Calls.Plan(
                shard, exchange -> listPartials(exchange, shard, after, limit, PartialsResponse.newBuilder()));
    }

    private void listPartials(Exchange exchange, int shard, Bytes after, int limit, PartialsResponse.Builder page) {
        ToLedger.ListPartials request = new ToLedger.ListPartials(after, limit - page.getPartialsCount());
        exchange.ask(
                shard,
                request,
                ToGateway.Partials.class,
                found -> named(exchange, found.outcomes(), known -> {
                    for (int i = 0; i < found.ids().size(); i++) {
                        page.addPartials(Outcomes.of(
                                Names.id(Responses.wrap(found.ids().get(i))),
                                found.outcomes().get(i),
                                known));
                    }
                    boolean full = page.getPartialsCount() >= limit
                            || page.build().getSerializedSize() >= Limits.TRANSACTION_BYTES;
                    if (found.more() || (full && shard < known.ledgerShards())) {
                        exchange.answer(Answer.newBuilder()
                                .setPartials(page.setNextPageToken(
                                        Names.toToken(found.ids().getLast()))));
                    } else if (shard < known.ledgerShards()) {
                        listPartials(exchange, shard + 1, Bytes.EMPTY, limit, page);
                    } else {
                        exchange.answer(Answer.newBuilder().setPartials(page));
                    }
                }));
    }

    private Calls.Plan askAbout(TransactionId id, IntFunction<Message> request, Consumer<Exchange> atDeadline) {
        int shard = catalog.get().shardOf(id.name());
        return new Calls.Plan(
                shard,
                exchange -> exchange.gateway.ask(
                        new Gateway.Errand() {
                            @Override
                            public int group() {
                                return shard;
                            }

                            @Override
                            public Message request(int waitMillis) {
                                return request.apply(waitMillis);
                            }

                            @Override
                            public void answered(ToGateway answer) {
                                if (answer instanceof ToGateway.Closed closed) {
                                    respond(exchange, id, closed);
                                } else {
                                    exchange.expect(
                                            answer, ToGateway.Verdict.class, verdict -> respond(exchange, id, verdict));
                                }
                            }

                            @Override
                            public void timedOut() {
                                atDeadline.accept(exchange);
                            }
                        },
                        exchange.deadlineNanos));
    }

    private void respond(Exchange exchange, TransactionId id, ToGateway.Verdict verdict) {
        named(exchange, List.of(verdict.outcome()), known -> {
            io.landfall.api.Outcome outcome = Outcomes.of(id, verdict.outcome(), known);
            if (verdict.reused()) {
                refuseReuse(exchange, id, outcome);
            } else {
                if (exchange.call.hasSubmit() && verdict.outcome().kind() == Outcome.Kind.COMMITTED) {
                    exchange.gateway.gate().committed(exchange.gateway.loop().nanoTime() - exchange.startNanos);
                }
                exchange.answer(withNews(Answer.newBuilder().setOutcome(outcome), id, verdict.outcome()));
            }
        });
    }

    private void respond(Exchange exchange, TransactionId id, ToGateway.Closed closed) {
        named(exchange, List.of(closed.outcome()), known -> {
            io.landfall.api.Outcome outcome = Outcomes.of(id, closed.outcome(), closed.closure(), known);
            if (closed.reused()) {
                refuseReuse(exchange, id, outcome);
            } else {
                exchange.answer(Answer.newBuilder().setOutcome(outcome));
            }
        });
    }

    private static void refuseReuse(Exchange exchange, TransactionId id, io.landfall.api.Outcome first) {
        String advice = "ID '" + id + "' already belongs to a transaction with other content; choose a new ID";
        exchange.fail(new Refusal(Status.Code.ALREADY_EXISTS, advice)
                .toFailure().toBuilder().setFirst(first).build());
    }

    /// An outcome never changes, so what the ledger adds about a loss's later attempts goes beside it.
    private static Answer.Builder withNews(Answer.Builder answer, TransactionId id, Outcome outcome) {
        boolean news = outcome.otherAttempt() > 0 && outcome.reason() != Reason.OTHER_ATTEMPT;
        return news ? answer.setOtherAttempt(new TransactionId(id.name(), outcome.otherAttempt()).toString()) : answer;
    }

    /// Continues with a catalog that can name the outcomes' collections.
    void named(Exchange exchange, List<Outcome> outcomes, Consumer<Catalog> next) {
        Catalog known = catalog.get();
        for (Outcome outcome : outcomes) {
            if (!Outcomes.canName(outcome, known)) {
                catalog.refresh(exchange.gateway, exchange.deadlineNanos, next, exchange::timedOut);
                return;
            }
        }
        next.accept(known);
    }
}
