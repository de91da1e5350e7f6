package wire

import "errors"

// ErrHostLost is the cause with which a host, and each of its replicas, stops once it learns of RefusalDeclaredLost.
var ErrHostLost = errors.New("declared lost")
