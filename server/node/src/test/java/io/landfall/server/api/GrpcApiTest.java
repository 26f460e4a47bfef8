package io.landfall.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.linecorp.armeria.client.grpc.GrpcClients;
import io.grpc.Compressor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.protobuf.StatusProto;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.stub.BlockingClientCall;
import io.landfall.api.AdminGrpc.AdminBlockingStub;
import io.landfall.api.Answer;
import io.landfall.api.Answers;
import io.landfall.api.Call;
import io.landfall.api.Calls;
import io.landfall.api.ClusterHeader;
import io.landfall.api.Failure;
import io.landfall.api.LandfallGrpc;
import io.landfall.api.LandfallGrpc.LandfallBlockingStub;
import io.landfall.api.Outcome;
import io.landfall.api.PartOutcome;
import io.landfall.api.StatusRequest;
import io.landfall.api.Transaction;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

@Timeout(120)
class GrpcApiTest {
    @AutoClose
    private final ScriptedNode node = new ScriptedNode();

    GrpcApiTest() throws IOException {}

    @Test
    void aCallEndsALittleBeforeItsCallersDeadline() {
        Outcome outcome = stub(LandfallBlockingStub.class)
                .withDeadlineAfter(100, TimeUnit.SECONDS)
                .submit(Transaction.getDefaultInstance());
        assertThat(outcome.getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(node.calls.remove().getDeadlineMillis()).isBetween(50_000, 99_750);
    }

    @Test
    void aReusedIdCarriesTheFirstOutcomeHoweverLarge() throws IOException {
        Outcome first = Outcome.newBuilder()
                .setOutcome(Outcome.Kind.PARTIAL)
                .addParts(PartOutcome.newBuilder().setKey("k".repeat(100_000)))
                .build();
        node.answer = Answer.newBuilder()
                .setFailure(Failure.newBuilder().setCode(6).setMessage("reused").setFirst(first))
                .build();
        var thrown = assertThrows(
                StatusRuntimeException.class,
                () -> stub(LandfallBlockingStub.class).submit(Transaction.getDefaultInstance()));
        assertThat(thrown).hasMessage("ALREADY_EXISTS: reused");
        Failure detail = StatusProto.fromThrowable(thrown).getDetails(0).unpack(Failure.class);
        assertThat(detail.getFirst().getOutcome()).isEqualTo(Outcome.Kind.PARTIAL);
    }

    @Test
    void anOversizedRequestIsBadInputAndNotOverload() throws Exception {
        var unary = assertThrows(
                StatusRuntimeException.class,
                () -> stub(LandfallBlockingStub.class).submit(ofBytes(ApiServer.MOST_REQUEST_BYTES)));
        assertThat(unary).hasMessageStartingWith("INVALID_ARGUMENT: the request is too large");
        var session = session();
        session.write(Calls.newBuilder()
                .addCalls(Call.newBuilder().setSubmit(ofBytes(ApiServer.MOST_REQUEST_BYTES)))
                .build());
        assertThat(assertThrows(StatusException.class, session::read)
                        .getStatus()
                        .getCode())
                .isEqualTo(Status.Code.INVALID_ARGUMENT);
    }

    @Test
    void aSessionAnswersEveryCallOnceHoweverMuchItCarries() throws Exception {
        var session = session();
        List<Long> tags = new ArrayList<>();
        for (int message = 0; message < 40; message++) {
            Calls.Builder calls = Calls.newBuilder();
            for (int i = 0; i < 1000; i++) {
                calls.addCallsBuilder().setTag(message * 1000L + i).setSubmit(ofBytes(1000));
            }
            session.write(calls.build());
        }
        session.halfClose();
        for (Answers answers = session.read(); answers != null; answers = session.read()) {
            answers.getAnswersList().forEach(answer -> tags.add(answer.getTag()));
        }
        assertThat(tags.stream().sorted().toList())
                .isEqualTo(LongStream.range(0, 40_000).boxed().toList());
    }

    /// The node stops reading calls, but must still hear that the client has room for answers again.
    @Test
    void aSessionThatWasHeldUpBothWaysGoesOn() throws Exception {
        node.answer = Answer.newBuilder()
                .setOutcome(Outcome.newBuilder().setMessage("x".repeat(100_000)))
                .build();
        var session = session();
        Calls calls = Calls.newBuilder()
                .addAllCalls(Collections.nCopies(
                        10, Call.newBuilder().setSubmit(ofBytes(20_000)).build()))
                .build();
        int messages = 200;
        int written = 0;
        while (written < messages && tryWrite(session, calls)) {
            written++;
        }
        for (int answered = 0; answered < messages * calls.getCallsCount(); ) {
            if (answered == written * calls.getCallsCount()) {
                session.write(calls);
                written++;
            }
            answered += session.read().getAnswersCount();
        }
    }

    private static boolean tryWrite(BlockingClientCall<Calls, Answers> session, Calls calls) throws Exception {
        try {
            return session.write(calls, 1, TimeUnit.SECONDS);
        } catch (TimeoutException _) {
            return false;
        }
    }

    @Test
    void aCallThatIsMeantForAnotherClusterIsRefusedAndNotRun() {
        node.cluster = "later";

        assertThat(refusalOf(() -> stubFor("first", LandfallBlockingStub.class).submit(ofBytes(1))))
                .isEqualTo(Status.Code.PERMISSION_DENIED);
        assertThat(refusalOf(
                        () -> stubFor("first", AdminBlockingStub.class).status(StatusRequest.getDefaultInstance())))
                .isEqualTo(Status.Code.PERMISSION_DENIED);
        assertThat(node.calls).isEmpty();
        assertThat(stubFor("later", LandfallBlockingStub.class)
                        .submit(ofBytes(1))
                        .getOutcome())
                .isEqualTo(Outcome.Kind.COMMITTED);
    }

    /// The session would outlast the node's joining another cluster.
    @Test
    void aNodeOfNoClusterOpensNoSessionThatIsMeantForOneButGivesItsStatus() {
        var session =
                stubFor("first", LandfallGrpc.LandfallBlockingV2Stub.class).session();

        assertThat(assertThrows(StatusException.class, session::read)
                        .getStatus()
                        .getCode())
                .isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(stubFor("first", AdminBlockingStub.class).status(StatusRequest.getDefaultInstance()))
                .isEqualTo(node.status);
    }

    private static Status.Code refusalOf(Executable call) {
        return assertThrows(StatusRuntimeException.class, call).getStatus().getCode();
    }

    private <T> T stubFor(String cluster, Class<T> type) {
        return GrpcClients.builder(node.url())
                .responseTimeoutMillis(0)
                .addHeader(ClusterHeader.NAME, cluster)
                .build(type);
    }

    @Test
    void standardToolsFindHealthAndTheServices() throws Exception {
        var health = stub(HealthGrpc.HealthBlockingStub.class).watch(HealthCheckRequest.getDefaultInstance());
        while (health.next().getStatus() != ServingStatus.SERVING) {
            assertThat(health.hasNext()).isTrue();
        }
        var reflection =
                stub(ServerReflectionGrpc.ServerReflectionBlockingV2Stub.class).serverReflectionInfo();
        reflection.write(
                ServerReflectionRequest.newBuilder().setListServices("").build());
        assertThat(reflection.read().toString()).contains("landfall.v1.Landfall", "landfall.v1.Admin");
        reflection.write(ServerReflectionRequest.newBuilder()
                .setFileContainingSymbol("landfall.v1.Landfall.FollowPartials")
                .build());
        List<String> files = new ArrayList<>();
        for (var file : reflection.read().getFileDescriptorResponse().getFileDescriptorProtoList()) {
            files.add(FileDescriptorProto.parseFrom(file).getName());
        }
        assertThat(files)
                .as("all that a tool needs to make a call")
                .contains(
                        "landfall/v1/landfall.proto",
                        "google/protobuf/descriptor.proto",
                        "google/protobuf/duration.proto");
    }

    @Test
    void anUnknownCompressionIsUnimplemented() {
        Compressor deflate = new Compressor() {
            @Override
            public String getMessageEncoding() {
                return "deflate";
            }

            @Override
            public OutputStream compress(OutputStream plain) {
                return new DeflaterOutputStream(plain);
            }
        };
        LandfallBlockingStub stub = GrpcClients.builder(node.url())
                .responseTimeoutMillis(0)
                .compressor(deflate)
                .build(LandfallBlockingStub.class);

        Status.Code code = assertThrows(StatusRuntimeException.class, () -> stub.submit(ofBytes(10)))
                .getStatus()
                .getCode();

        assertThat(code).isEqualTo(Status.Code.UNIMPLEMENTED);
    }

    private BlockingClientCall<Calls, Answers> session() {
        return stub(LandfallGrpc.LandfallBlockingV2Stub.class).session();
    }

    private static Transaction ofBytes(int bytes) {
        return Transaction.newBuilder().setId("x".repeat(bytes)).build();
    }

    private <T> T stub(Class<T> type) {
        return GrpcClients.builder(node.url())
                .responseTimeoutMillis(0)
                .maxResponseLength(0)
                .maxResponseMessageLength(4 << 20)
                .build(type);
    }
}
