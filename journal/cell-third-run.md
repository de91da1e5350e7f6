# The cell on separate machines, for 0.6.0

## The question

One machine holds a twentieth of the cell, and emulates its disks and distances. It cannot answer:

1. Where does the time go on nine 8-core hosts, from a fifth of the cell's load to all of it, once no load machine saturates?
2. What does the commit rule of 0.6.0 cost against 0.5.0 where single machines are slow, and do the changes for speed gain there?
3. What breaks at the full load and at the peak, through a pause, a kill and a lost zone? Do the gaps of 3 to 4 s of the
   [second run](cell-on-machines.md#the-second-run) recur, and why?

The smallest cluster for that is the nine hosts and six machines for the load, as before.
