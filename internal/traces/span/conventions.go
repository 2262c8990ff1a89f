package span

import (
	"github.com/zeebo/xxh3"

	"pail/internal/signal/pack"
	"pail/internal/traces/proto"
)

// Conventions gives common attribute keys a number of one byte. It is part of
// the chunk format: to change it, change chunkVersion in package chunk.
var Conventions = pack.NewVocabulary(conventionalKeys)

// keyHashes has, by number, the seeds with which a value is hashed for its term, and a string by identifier.OfPair.
var keyHashes = func() (hashes [256]struct{ ofTerm, ofString uint64 }) {
	for code, key := range Conventions.Names {
		hashes[code].ofTerm = xxh3.Hash(key)
		hashes[code].ofString = xxh3.HashSeed(key, proto.ValueString)
	}
	return hashes
}()

// conventionalKeys are attribute names from OpenTelemetry's semantic conventions, present and past.
const conventionalKeys = `
http.method http.status_code http.url http.target http.scheme http.host http.flavor http.user_agent http.client_ip
http.request_content_length http.response_content_length net.host.name net.host.port net.peer.name net.peer.port
net.sock.peer.addr net.sock.peer.port net.protocol.version net.transport peer.service
db.system db.name db.statement db.operation db.user db.connection_string db.sql.table deployment.environment

code.function.name code.file.path code.line.number code.namespace thread.id thread.name
error.type exception.type exception.message exception.stacktrace exception.escaped
enduser.id user.id session.id feature_flag.key graphql.operation.name graphql.operation.type
faas.name faas.trigger faas.invocation_id gen_ai.operation.name gen_ai.request.model gen_ai.usage.input_tokens gen_ai.usage.output_tokens
rpc.system rpc.service rpc.method rpc.grpc.status_code rpc.message.type rpc.message.id
messaging.system messaging.operation.name messaging.operation.type messaging.client.id messaging.consumer.group.name
messaging.destination.name messaging.destination.partition.id messaging.message.id messaging.message.body.size
messaging.batch.message_count messaging.kafka.offset messaging.kafka.message.key
db.system.name db.namespace db.collection.name db.operation.name db.query.summary db.query.text
db.response.status_code db.response.returned_rows
http.request.method http.request.body.size http.request.header. http.response.status_code http.response.body.size
http.response.header. http.route url.scheme url.path url.query url.full url.template user_agent.original
client.address client.port server.address server.port network.local.address network.peer.address network.peer.port
network.protocol.name network.protocol.version network.transport network.type

cloud.provider cloud.platform cloud.account.id cloud.region cloud.availability_zone
container.id container.name container.image.name deployment.environment.name
host.id host.name host.arch host.type os.type os.description os.version
k8s.cluster.name k8s.node.name k8s.namespace.name k8s.deployment.name k8s.replicaset.name k8s.statefulset.name
k8s.pod.name k8s.pod.uid k8s.pod.ip k8s.pod.start_time k8s.container.name
process.pid process.owner process.command_args process.executable.name process.executable.path
process.runtime.name process.runtime.version process.runtime.description
telemetry.sdk.language telemetry.sdk.name telemetry.sdk.version telemetry.distro.name telemetry.distro.version
service.name service.namespace service.version service.instance.id
`
