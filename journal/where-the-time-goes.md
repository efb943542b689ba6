# Where the time goes at the full peak

## The questions

Written before any machine was borrowed. The layout of two-core holders, eight-core validators' servers and builders with servers of their own has run only at a third of the peak, and its reports had means and no tails. One machine cannot say:

1. How far is the full peak's slot from what the round trips of these machines allow?
2. In each phase, how long after half of the machines do nine tenths end, and the last?
3. Until then, are the machines busy, or do they wait, and for what?
4. Are the last ones the same machines in every slot?

The smallest cluster that answers these is the whole layout, since a tail is a matter of how many machines there are.
