/// Who a caller is ([Authenticator]), and what it may do and see ([Permissions]).
package io.landfall.server.auth;
