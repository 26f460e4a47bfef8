/// gRPC, HTTP/JSON and the console, on one port. Start at [ApiServer]. A request passes [RequestFilter], and then
/// [RequestAdmission].
package io.landfall.server.api;
