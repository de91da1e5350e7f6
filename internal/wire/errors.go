package wire

import "errors"

// ErrHostLost is the cause with which a host, and each of its replicas, stops once it learns of RefusalDeclaredLost.
var ErrHostLost = errors.New("declared lost")

// ErrUpgradeNotFinalized refuses an operation that needs protocol version 6 on every host.
var ErrUpgradeNotFinalized = errors.New(
	"the upgrade is not finalized; upgrade every host, then run `termraft catalog finalize-upgrade` or call Host.FinalizeUpgrade")
