package io.landfall.server.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Status;
import io.landfall.api.Call;
import io.landfall.api.Outcome;
import io.landfall.core.directory.Catalog;
import io.landfall.core.model.TransactionMetadata;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.RequestLimits;
import io.landfall.server.common.VersionGate;

/// A [TransactionMetadata] from the API's form, and back.
final class MetadataMapper {
    private MetadataMapper() {}

    /// What the caller said, which is content. Throws an [ApiException].
    static TransactionMetadata given(GivenTransaction given, Catalog catalog) {
        if (!saysAnything(given)) {
            return TransactionMetadata.NONE;
        }
        VersionGate.require(catalog, ClusterVersion.METADATA, "a label, a context, a result or an actor");
        return new TransactionMetadata(
                oneLine("a label", given.label, RequestLimits.LABEL_BYTES),
                within("a context", given.context, RequestLimits.CONTEXT_BYTES),
                within("a result", given.result, RequestLimits.CONTEXT_BYTES),
                oneLine("an actor", given.actor, RequestLimits.ACTOR_BYTES),
                0);
    }

    /// Whether a newer catalog may cure the refusal. An application begins to use labels once the upgrade is
    /// finalized, and this node may have yet to hear of that.
    static boolean isForVersion(ApiException refusal, ClientCall call, Catalog catalog) {
        return catalog.clusterVersion() < ClusterVersion.METADATA
                && refusal.toFailure().getCode() == Status.Code.FAILED_PRECONDITION.value()
                && call.kind() == Call.RequestCase.SUBMIT
                && saysAnything(call.transaction());
    }

    private static boolean saysAnything(GivenTransaction given) {
        return !(given.label.isEmpty() && given.context.isEmpty() && given.result.isEmpty() && given.actor.isEmpty());
    }

    /// Nobody asks for `by`, so a cluster that cannot record it yet goes without.
    static TransactionMetadata sentBy(long token, TransactionMetadata given, Catalog catalog) {
        return catalog.clusterVersion() < ClusterVersion.METADATA ? given : given.sentBy(token);
    }

    private static Bytes oneLine(String what, Bytes text, int mostBytes) {
        if (within(what, text, mostBytes).toString().chars().anyMatch(Character::isISOControl)) {
            throw ApiException.invalid(what + " must not contain control characters");
        }
        return text;
    }

    private static Bytes within(String what, Bytes text, int mostBytes) {
        if (text.array().length > mostBytes) {
            throw ApiException.invalid(
                    what + " may have " + mostBytes + " bytes at most, not " + text.array().length + "; shorten it");
        }
        return text;
    }

    static void show(TransactionMetadata metadata, Outcome.Builder out) {
        if (!metadata.isEmpty()) {
            out.setLabel(metadata.label().toString())
                    .setContext(metadata.contextText())
                    .setResult(metadata.result().toString())
                    .setActor(metadata.actor().toString())
                    .setBy(metadata.tokenId());
        }
    }

    /// The same, within the [Outcome] of a commit, which has no context.
    static void write(TransactionMetadata metadata, ProtoWriter out) {
        if (!metadata.isEmpty()) {
            out.bytesUnlessEmpty(Outcome.LABEL_FIELD_NUMBER, metadata.label().array())
                    .bytesUnlessEmpty(
                            Outcome.RESULT_FIELD_NUMBER, metadata.result().array())
                    .bytesUnlessEmpty(
                            Outcome.ACTOR_FIELD_NUMBER, metadata.actor().array())
                    .bytesUnlessEmpty(
                            Outcome.BY_FIELD_NUMBER, metadata.tokenId().getBytes(UTF_8));
        }
    }
}
