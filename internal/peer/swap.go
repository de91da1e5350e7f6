package peer

import "github.com/lorimer-scheduling/termraft/internal/wire"

// AwaitSwap extends the verification until partner is known to have swapped addresses with this host, or not to have.
// Until then the directory may be an image, so it sends no watermark that would outdate its original. Zero ends the wait.
func (t *Table) AwaitSwap(partner wire.HostID) { t.identity.swapPartner = partner }

// GetSwapPartner returns the argument of the last AwaitSwap.
func (t *Table) GetSwapPartner() wire.HostID { return t.identity.swapPartner }
