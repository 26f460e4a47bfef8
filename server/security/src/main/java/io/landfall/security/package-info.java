/// Makes and checks certificates and tokens. Start at [Authority].
package io.landfall.security;
